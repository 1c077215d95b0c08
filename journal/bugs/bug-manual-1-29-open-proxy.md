# manual 1.29: An open proxy with no password runs after a warning

**Fixed.**

- **Found by** reading.
- **How it showed.** With `--socks 0.0.0.0:1080`, anyone could spend the credit. The library gave not even the warning.
- **Cause.** The check was only a log line, in the command.
- **Fix.** No client starts with a proxy off loopback and no `proxy_password`.
- **Tests.** `a_proxy_that_other_devices_can_reach_needs_a_password`.
- **Rejected.** Serving private ranges without a password. A café's network is one.
- **Cost.** Whoever shared a proxy without a password, against the guide, must set one. SOCKS4 has none, so it works only on loopback.
