<?xml version="1.0" encoding="utf-8"?>
<resources>
  <string name="name">Tollgate preview</string>
  <string name="preview">A preview that has never run on a phone</string>
  <string name="start">Start</string>
  <string name="stop">Stop</string>
  <string name="starting">Tollgate is starting.</string>
  <string name="off">Tollgate is off. Traffic does not go through it.</string>
</resources>
