# clients4 7: A guest of the TUN can list the sites that its user has looked up

**Fixed, unless a DNS server runs on the machine.** The options are in [fake IPs and guests](../fake-ips-and-guests.md).

- **Found by** an outside test.
- **How it showed.** A container read the user's three sites by three reverse lookups. By reading, it could also connect to each fake IP, also through a proxy, or ask for a name and see whether its address was an old one.
- **Cause.** All askers shared one table, whose addresses were given out in turn.
- **Fix.** A fake IP has no reverse name. Guests get their own addresses from their own blocks, and hers lead nowhere for them. The filter keeps a masquerade from hiding who sent a packet. Guests have their own list of recent searches too, and no longer choose the resolver for her bypassed names on a machine that names none, which has no test.
- **Tests.** `a_guest_behind_a_masquerade_learns_nothing_of_the_users_lookups`, `a_guests_addresses_do_not_tell_which_names_the_user_has_looked_up`.
- **Cost.** `netstat` shows fake IPs as numbers. A guest cannot use an address that was looked up for it on the machine, unless a DNS server runs there, and never through a proxy.
- **What is left.** A DNS server on the machine asks for its guests as the machine itself. So a guest may then take up any address that was looked up in the last 30 s, and can tell by a query whether a name had an address before. Apps on one phone are all the user, and can still connect to each other's fake IPs. Guests are not kept from each other. From its blocks, a guest can count the user's names in units of 128. Expected to fail: `a_guest_of_this_machines_resolver_cannot_reach_a_site_that_the_user_has_just_looked_up`.
