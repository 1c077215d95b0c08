<?xml version="1.0" encoding="utf-8"?>
<resources>
  <string name="name">Tollgate (пробная версия)</string>
  <string name="preview">Пробная версия, ни разу не запускавшаяся на телефоне</string>
  <string name="start">Включить</string>
  <string name="stop">Выключить</string>
  <string name="starting">Tollgate запускается.</string>
  <string name="off">Tollgate выключен. Трафик через него не идёт.</string>
</resources>
