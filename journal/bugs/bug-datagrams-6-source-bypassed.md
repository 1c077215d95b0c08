# datagrams 6: An exit's `source` is bypassed

**Fixed** where `source` is a separate way out. Where it is also the address in `listen`, a site of only the other family still sees the machine's own.

- **Found by** an outside test, with an exit that had a second IPv4 address as its `source`.
- **How it showed.** A dual-stack site saw the machine's IPv6 address, and `[::ffff:a.b.c.d]` saw its main IPv4 one, by TCP and by UDP.
- **Cause.** A socket drops a source of the other family. The exit tried a name's IPv6 addresses first, and took a mapped IPv4 address for IPv6.
- **Fix.** `Internet::allowed`, which TCP and UDP share, makes addresses canonical. If the rules allow any in the family of `source`, it leaves the others out.
- **Cost.** Such an exit no longer falls back to the other family when a dual-stack site is down in that of `source`.
- **Second fix.** A user who named a site or a next hop of only the other family still made the exit connect from its own address in that one. The exit now forbids those, and clients try another exit.
- **Left.** Our first plan was to refuse whenever `source` is set. But a99c1319 documents that such an exit reaches IPv6 sites, and an outside test relies on it. An operator who gives one address as both `listen` and `source` has set it to be reached there, and not to hide the machine. That case keeps both families, and `exit.deny_hosts = ["::/0"]` closes it.
- **Tests.** `on_two_families_a_site_that_an_exits_source_can_reach_sees_no_other_address`, and `on_two_families_a_site_with_only_ipv6_sees_no_address_but_an_ipv4_source`, which now tests the refusal.
