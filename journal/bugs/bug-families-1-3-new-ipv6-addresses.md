# families 1 to 3: A new IPv6 address costs a relay its invitations or its users

**Partly fixed.** 1a, 2 and 3 are fixed. 1b is open.

- **Found by** an outside test of the fix of [datagrams 4](bug-datagrams-4-renumbered-within-a-prefix.md), which gave a relay a new address and left the old one deprecated.

| Case | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 1a, caused by that fix | A punched relay's unused invitations failed. | It kept its rendezvous, and its former ones, only for the same address. So it chose afresh. | Both compare prefixes. For IPv4 nothing changes. |
| 2 | With its only helper down, a closed port was announced as direct. | By the same comparison it forgot that it had been punched. | The same |
| 3 | The LAN moved to another /64 of the /56, and the old address stayed announced. | A direct way lasted while the machine had its address. | It also ends when the preferred address is in another /64. |
| 1b | An invited user who has a firewall too cannot use an invitation from before the change. | She punches towards the old address, and the relay from its newest. | None |

- **What failed (finals 1).** After 3's fix, a relay that joined a second LAN announced that LAN's firewalled address. It took its preferred address from the route to its prefix's first address, which lies on subnet 0. It now takes it from the default route, where that is in the prefix: `on_two_families_a_relay_on_two_lans_announces_the_address_of_its_default_route`.
- **Left.** Punching from the old address would serve old invitations only until that expires, and a call does not say which address it aims at. Not tried. It has no expected failure yet, since that needs two machines with stateful firewalls.
- **Cost.** A machine whose preferred address moves between two working /64s announces each move.
- **Tests.** `on_two_families_a_new_address_keeps_the_rendezvous_that_invitations_name` (1a and 2) and `on_two_families_a_relay_leaves_a_deprecated_address_of_its_former_lan` (3).
