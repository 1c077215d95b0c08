<?xml version="1.0" encoding="utf-8"?>
<resources>
  <string name="name">Tollgate 预览版</string>
  <string name="preview">从未在手机上运行过的预览版</string>
  <string name="start">启动</string>
  <string name="stop">停止</string>
  <string name="starting">Tollgate 正在启动。</string>
  <string name="off">Tollgate 已关闭，流量不经过它。</string>
</resources>
