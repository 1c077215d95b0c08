# lists: A browser with the PAC address goes directly once the client has died

**Fixed** for a browser that is set up as the guide or the page says. One that still has the address must be changed by its user.

- **Found by** an outside test.
- **How it showed.** The client was killed and the machine got a new address. Chromium's open tabs reached their sites from the user's own.
- **Cause.** The page and the guide offered an address that only the client serves. A browser that cannot fetch its PAC file goes directly. It could not fetch it from a client that was starting or had not joined, either. And a client with no proxy gave an empty list, which means `DIRECT`.
- **Fix.** Neither offers it now. The system's settings get the HTTP proxy by hand, and the proxies apply the bypass list themselves. For browsers that still have the address, the file is served from the moment that the port is bound, and always names a proxy. Once it has been fetched, the page and the log say to change that setting. The guide also names the settings that keep WebRTC in the proxy. Without its flag Chromium sent STUN directly, and with it nothing. Firefox's was not run.
- **Tests.** `a_client_that_is_starting_or_has_not_joined_gives_a_pac_file_that_names_a_proxy`, and the browser's test in `end_to_end/user.rs`.
- **Rejected (reasoned).** No longer serving the file sends its users directly at once. Chromium takes no `file:` address, and systems' settings are not known to take a `data:` one. No header makes a browser keep the file.
