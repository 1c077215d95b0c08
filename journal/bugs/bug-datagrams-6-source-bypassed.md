# datagrams 6: An exit's `source` is bypassed

**Fixed.**

- **Found by** an outside test, with an exit that had a second IPv4 address as its `source`.
- **How it showed.** A dual-stack site saw the machine's IPv6 address, and `[::ffff:a.b.c.d]` saw its main IPv4 one, by TCP and by UDP.
- **Cause.** A socket drops a source of the other family. The exit tried a name's IPv6 addresses first, and took a mapped IPv4 address for IPv6.
- **Fix.** `Internet::allowed`, which TCP and UDP share, makes addresses canonical. If the rules allow any in the family of `source`, it leaves the others out.
- **Cost.** Such an exit no longer falls back to the other family when a dual-stack site is down in that of `source`.
- **Second fix.** A user who named a site or a next hop of only the other family still made the exit connect from its own address in that one. The exit now forbids those, and clients try another exit.
- **Third fix.** That left an exit whose `source` is also its `listen`, which we had taken to hide nothing. But a second address or a VPN's can be both. Such an exit now keeps the other family only if the machine's default route leaves from `source`, on the link that the other family would take. A machine with no default route has no other way to hide.
- **Not chosen.** To refuse whenever `source` is set is simpler. But a99c1319 documents that such an exit reaches IPv6 sites, two outside tests rely on it, and a server with one address in each family would gain nothing.
- **Tests.** `on_two_families_a_site_that_an_exits_source_can_reach_sees_no_other_address`, and `on_two_families_a_site_with_only_ipv6_sees_no_address_but_an_ipv4_source`, which now tests the refusal, and `on_two_families_an_exit_that_listens_at_a_second_address_or_a_vpns_shows_no_other`.
