<?xml version="1.0" encoding="utf-8"?>
<manifest xmlns:android="http://schemas.android.com/apk/res/android" package="net.tollgate">
  <uses-permission android:name="android.permission.INTERNET" />
  <uses-permission android:name="android.permission.ACCESS_NETWORK_STATE" />
  <uses-permission android:name="android.permission.CHANGE_NETWORK_STATE" />
  <uses-permission android:name="android.permission.FOREGROUND_SERVICE" />
  <uses-permission android:name="android.permission.POST_NOTIFICATIONS" />

  <!-- The client must be a file in order to be run. Its page is plain HTTP on loopback. -->
  <application
      android:label="@string/name"
      android:icon="@drawable/icon"
      android:theme="@android:style/Theme.DeviceDefault.Light"
      android:extractNativeLibs="true"
      android:usesCleartextTraffic="true"
      android:allowBackup="false">
    <meta-data android:name="android.webkit.WebView.MetricsOptOut" android:value="true" />
    <meta-data android:name="android.webkit.WebView.EnableSafeBrowsing" android:value="false" />

    <activity
        android:name=".Page"
        android:exported="true"
        android:launchMode="singleTask"
        android:taskAffinity=""
        android:configChanges="orientation|screenSize|screenLayout|smallestScreenSize|keyboardHidden">
      <intent-filter>
        <action android:name="android.intent.action.MAIN" />
        <category android:name="android.intent.category.LAUNCHER" />
      </intent-filter>
      <intent-filter>
        <action android:name="android.intent.action.VIEW" />
        <category android:name="android.intent.category.DEFAULT" />
        <category android:name="android.intent.category.BROWSABLE" />
        <data android:scheme="tollgate" />
        <data android:scheme="tollgate-gift" />
      </intent-filter>
    </activity>

    <service android:name=".Tunnel" android:exported="false" android:permission="android.permission.BIND_VPN_SERVICE">
      <intent-filter>
        <action android:name="android.net.VpnService" />
      </intent-filter>
    </service>
  </application>
</manifest>
