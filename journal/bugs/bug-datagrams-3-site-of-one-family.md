# datagrams 3: A site of one family is never reached, though a known exit reaches it

**Open.** No fix was built. The options below were weighed on paper.

- **Found by** an outside test.
- **How it showed.** Three of four exits had only IPv4. At an IPv6 site, 2 of 6 and 4 of 8 users failed all 40 tries, while their paths stayed `good`. The same happened with the families swapped.
- **Cause.** An exit with no route says `Refused`, as it does for a dead site. The client tries each open path, and takes that as final. Descriptors name no family.
- **Options.**
  - Build another path after `Refused`. Every dead site would then cost a fee for each known exit, be shown to all of them, and fail only after seconds.
  - A new denial for a missing route, from version 3. Where no exit has IPv6, which is common, a program that tries IPv6 first would cost the same fees and waits.
  - That denial, and each exit's families in its descriptor. The pool could then build one path to an exit that has the family, as it does for a port. This is the right fix. It changes a signed format, and needs a relay to watch its routes.
- **Tests.** Expected to fail: `a_site_that_no_open_path_has_a_route_to_is_reached_by_another_known_exit`.
