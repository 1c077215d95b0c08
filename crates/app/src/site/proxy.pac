function isBypassed(host) {
  if (/^((25[0-5]|2[0-4]\d|1\d\d|[1-9]?\d)\.){4}$/.test(host + ".")) {
    var parts = host.split(".");
    var address = ((parts[0] * 256 + +parts[1]) * 256 + +parts[2]) * 256 + +parts[3];
    for (var i = 0; i < bypass.ranges.length && bypass.ranges[i][0] <= address; i++) {
      if (address <= bypass.ranges[i][1]) return true;
    }
    return false;
  }
  var name = "." + host.toLowerCase().replace(/\.+$/, "");
  for (var dot = 0; dot >= 0; dot = name.indexOf(".", dot + 1)) {
    if (bypass.domains[name.substring(dot)]) return true;
  }
  return false;
}

function FindProxyForURL(url, host) {
  var local = /^(localhost|.*\.local|(10|127|192\.168|172\.(1[6-9]|2\d|3[01]))(\.\d+){2,3})$/;
  return local.test(host) || isBypassed(host) ? "DIRECT" : proxies;
}
