function FindProxyForURL(url, host) {
  var local = /^(localhost|.*\.local|(10|127|192\.168|172\.(1[6-9]|2\d|3[01]))(\.\d+){2,3})$/;
  return local.test(host) ? "DIRECT" : "PROXIES";
}
