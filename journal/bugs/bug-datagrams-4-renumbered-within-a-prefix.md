# datagrams 4: An IPv6 relay announces an address that it has lost

**Fixed.**

- **Found by** an outside test, which replaced a relay's address with another of its /64.
- **How it showed.** Its user was still cut off after 175 s, and it said that it was reached directly. A restart cured it.
- **Cause.** Validators tell a relay only its /56, and `Ingress::still_serves` compared nothing else. Two siblings had the same cause: a name in `public_address` that moves within the prefix, and a relay behind a firewall, which punches from its newest temporary address while it announces an older one.
- **Fix.** `Way::is_renumbered` is asked at each heartbeat. A direct way ends when the machine has lost its address and has another in the prefix, so invitations outlast a temporary address's deprecation. A punched way ends when the preferred address changes, and a stated one when its name leads elsewhere in the prefix.
- **Then.** [Three more cases](bug-families-1-3-new-ipv6-addresses.md) were found, one of them caused by this fix.
- **Cost.** An IPv6 relay looks up its route, or its name, at each heartbeat. A move takes up to one heartbeat, which is at most 2 minutes.
- **Tests.** `on_two_families_a_relay_whose_ipv6_address_is_replaced_announces_the_new_one`, `on_two_families_a_relay_follows_its_name_within_an_ipv6_prefix` and `on_two_families_a_relay_behind_a_firewall_announces_the_address_that_it_punches_from`.
