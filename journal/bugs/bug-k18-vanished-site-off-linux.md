# K18: Off Linux, a stream whose site has vanished hangs

**Fixed.** The code for Windows, macOS and Android has not been run on them.

- **How it showed.** By reading. Also reported as S10.
- **Cause.** Only Linux was given a limit on unanswered data and probes. Other systems send 8 to 10 keepalive probes, which took over 135 s, and Android retransmits for 15 minutes.
- **Fix.** Every system gets a number of probes that ends at 75 s. Unacknowledged data gets the same limit, by `TCP_USER_TIMEOUT` on Android, `TCP_MAXRT` on Windows and `TCP_RXT_CONNDROPTIME` on macOS.
- **Tests.** `the_probes_alone_give_up_on_a_silent_peer_in_time` checks the part that all systems share.
- **Cost.** None.
- **Tries at breaking it.** Only read, and not run on any other system. Nothing was found.
