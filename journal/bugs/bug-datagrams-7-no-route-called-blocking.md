# datagrams 7: Users without IPv6 get an IPv6 relay listed as blocked

**Fixed.**

- **Found by** an outside test.
- **How it showed.** Four users with only IPv4 complained of an IPv6 relay within 40 s. Validators listed it, and its operator was told to get a new address.
- **Cause.** An answer from a first hop was taken as proof that the user's link works, though the suspect was of the other family.
- **Fix.** A relay is looked into only while the machine has a route to it. For a public IPv6 relay, that route must not start from a link-local or unique local address.
- **Rejected.** Asking for a working first hop of the same family. Most are IPv4, so a blocked IPv6 relay would hardly ever hear.
- **Cost.** Users behind NAT66 do not complain of IPv6 relays. One whose public IPv6 address and route lead nowhere still does, since that looks just like blocking.
- **Tests.** `a_relay_is_no_suspect_while_this_machine_lacks_its_address_family` tests the rule in a network namespace. Only the outside test's script runs it in a whole client.
