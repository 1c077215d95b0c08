# traffic 3: Under the TUN, a flow outlives its socket and is paid for

**Fixed.**

- **Found by** an outside test.
- **How it showed.** Three minutes after a close, 90.6 MB had been signed for.
- **Cause.** The kernel's "port unreachable" was dropped, and downloads kept the flow alive.
- **Fix.** An ICMP error that quotes a flow ends it.
- **Tests.** `a_flow_through_the_tun_ends_with_its_socket`, `port_unreachable_names_the_flow_that_it_quotes_however_it_is_cut`.
- **Cost.** None. A host firewall that drops its own ICMP errors still hides the close.
