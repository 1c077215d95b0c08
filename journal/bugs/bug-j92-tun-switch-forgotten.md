# J92: The TUN switch is forgotten at a restart

**Partly fixed.**

- **Found by** reading.
- **How it showed.** After a restart, traffic went directly.
- **Cause.** The switch was only in memory.
- **Fix.** `data/tun` is there while it is on, with the bypass list. A client that cannot honour it does not start, and says why. The other half, that `hops = "auto"` may dial an exit that it has used behind a first hop, is unchanged: that is the documented default, under which an exit sees both ends.
- **Tests.** `the_tun_switch_lasts_through_a_restart`.
- **Cost.** A folder whose switch was left on needs root to start.
