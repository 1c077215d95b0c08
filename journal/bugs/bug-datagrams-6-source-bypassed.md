# datagrams 6: An exit's `source` is bypassed

**Partly fixed.** A site that has no address in the family of `source` still sees the machine's own.

- **Found by** an outside test, with an exit that had a second IPv4 address as its `source`.
- **How it showed.** A dual-stack site saw the machine's IPv6 address, and `[::ffff:a.b.c.d]` saw its main IPv4 one, by TCP and by UDP.
- **Cause.** A socket drops a source of the other family. The exit tried a name's IPv6 addresses first, and took a mapped IPv4 address for IPv6.
- **Fix.** `Internet::allowed`, which TCP and UDP share, makes addresses canonical. If the rules allow any in the family of `source`, it leaves the others out.
- **Cost.** Such an exit no longer falls back to the other family when a dual-stack site is down in that of `source`.
- **Left.** A user who names a site or a next hop of only the other family makes the exit connect from its own address in that one. A next hop at a mapped address counts as IPv6. Refusing them all is a few lines. But c20f3a7e promises that [an exit with an IPv4 `source` reaches IPv6 sites](../whole-device.md), and descriptors name no family, so users would lose those sites. The whole fix is a `source` for each family, which is a new setting.
- **Tests.** `on_two_families_a_site_that_an_exits_source_can_reach_sees_no_other_address`. Expected to fail: `on_two_families_a_site_with_only_ipv6_sees_no_address_but_an_ipv4_source`.
