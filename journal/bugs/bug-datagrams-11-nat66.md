# datagrams 11: Behind NAT66, a relay announces the first address of its /56

**Fixed.**

- **Found by** an outside test, with a router that translates IPv6 and forwards the relay's port.
- **How it showed.** The relay said that it was reached directly, and nobody reached it. Without the forwarded port, callers would have punched towards the same wrong address.
- **Cause.** `Ingress::open` took the first address of the prefix that validators see. For IPv4 that is the whole address. The call back passed, since it goes to wherever the request came from.
- **Fix.** An IPv6 relay that has no address of its own in the prefix asks its helpers by STUN, and takes the address there that most of them see. If none answers, it keeps the last one, or takes a mapped port's. Otherwise it announces nothing, and tells its operator to set `public_address`.
- **Not chosen.** A call back that returns the address would work without UDP, but changes a message.
- **Cost.** One more round of STUN for such a relay. Where UDP is blocked, it needs `public_address`. An outside address that changes within the /56 is noticed at the next test of the way: in 10 minutes, or an hour if it is punched.
- **Tests.** `on_two_families_a_port_that_nat66_forwards_is_announced_at_its_outside_address` and `on_two_families_a_relay_behind_nat66_guesses_no_address_and_is_reached_by_a_hole`.
