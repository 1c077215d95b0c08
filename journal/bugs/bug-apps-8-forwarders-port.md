# apps 8: A kept socket to a link-local resolver is deaf after a crash

**Fixed.**

- **Found by** an outside test.
- **How it showed.** After a kill and a restart, 0 of 140 queries on one socket were answered.
- **Cause.** Conntrack kept the DNAT to the old forwarder's random port, and each retry renewed it.
- **Fix.** The forwarder takes port 61053, unless another program has it.
- **Tests.** `a_socket_to_a_link_local_resolver_is_still_answered_after_a_crash`.
- **Rejected.** Deleting the entries, which needs the `conntrack` program.
- **Cost.** None.
