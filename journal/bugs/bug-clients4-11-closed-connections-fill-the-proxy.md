# clients4 11: Closed connections to a bypassed site fill the proxy for good

- **Found by** an outside test.
- **How it showed.** After 4,096 polls of a bypassed site that never closed its side, the proxy served nobody.
- **Cause.** Only the tunnels' half-closed streams were evicted. The TUN evicted nothing when it was full.
- **Fix.** Bypassed connections are evicted by the same rule, and the TUN asks for that too. It then leaves the SYN unanswered, so that its repeat finds room. A full proxy now evicts one for each newcomer, where it was one in 5 s.
- **Tests.** `closed_connections_to_a_bypassed_site_that_never_closes_give_way`.
