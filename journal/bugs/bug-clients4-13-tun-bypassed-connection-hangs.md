# clients4 13: Under the TUN, a connection to a bypassed domain outlives its site for ever

- **Found by** an outside test.
- **How it showed.** A quiet connection whose site had vanished was still open after 200 s. So was one whose guest had vanished.
- **Cause.** The TUN's direct sockets had no keepalives, and the TUN sent none to its applications.
- **Fix.** Every connection to a site, at an exit or bypassed, is set up by `SiteStream::new`. The TUN probes an idle application every 30 s, and gives it up after 150 s.
- **Tests.** `a_tuns_bypassed_site_is_probed_while_it_is_idle`, `an_idle_connection_ends_only_if_its_application_has_gone`.
- **Cost.** A bypassed site is given up after 75 s of silence, as at an exit, where the proxies waited 150 s. An idle TUN connection costs two local packets in 30 s.
