# endings 4: Under a TUN, this machine's `sendto` to a bypassed name for this machine is dropped

**Open.** It is a regression since 30d6a837.

- **Found by** an outside test of the fix for [clients4 6](bug-clients4-6-guest-reaches-loopback.md).
- **How it showed.** A datagram from an unconnected socket got no answer. TCP and a connected socket worked.
- **Cause.** A program counts as this machine's only if the system lists a socket with both of its ends, and an unconnected one has no far end.
- **Fix.** None was tried. Matching the port alone would let in a guest behind a NAT here that chose the port of some local socket. Undoing the check would let every guest reach this machine's services, which is worse.
- **Tests.** Expected to fail: `an_unconnected_socket_that_has_sent_is_this_machines`.
