<?xml version="1.0" encoding="utf-8"?>
<resources>
  <string name="name">پیش‌نمایش Tollgate</string>
  <string name="preview">پیش‌نمایشی که هرگز روی گوشی اجرا نشده است</string>
  <string name="start">شروع</string>
  <string name="stop">توقف</string>
  <string name="starting">Tollgate در حال شروع است.</string>
  <string name="off">Tollgate خاموش است. ترافیک از آن نمی‌گذرد.</string>
</resources>
