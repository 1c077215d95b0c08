<?xml version="1.0" encoding="utf-8"?>
<vector xmlns:android="http://schemas.android.com/apk/res/android"
    android:width="48dp" android:height="48dp" android:viewportWidth="24" android:viewportHeight="24">
  <path android:fillColor="#1f6feb" android:pathData="M3,11h5v10h-5z M7,9l13,-7l1.5,2.6l-13,7z" />
</vector>
