# field, review 9: The TUN guesses what is local, and who resolves it, once

**Fixed.**

- **Found by** an outside test.
- **How it showed.** Routers' own domains, reverse lookups, DNS over TCP and IPv6 neighbours went to the exit. A dead or changed resolver broke bypassed sites, a link-local one broke every name, and a query that no exit took hung.
- **Cause.** Fixed lists of domains and ranges, and one resolver that was read at the start.
- **Fix.** Search domains, resolvers and subnets are read from the machine at each use. All resolvers are tried, 400 ms apart. One function answers every query, with `SERVFAIL` if it cannot be passed on.
- **Tests.** `local_and_bypassed_names_resolve_under_the_tun_whatever_the_resolvers`, `the_tun_leaves_a_subnet_direct_while_the_machine_is_on_it`, `a_query_that_no_exit_takes_gets_a_failure`.
- **Cost.** The network chooses the subnet and the search list, so it can make a /20, or names under a domain of its choice, local. It cannot do so for a public suffix.
- **A link-local resolver** took a second fix. A socket that names one is tied to its link, so no route brings its query into the TUN, and no answer from the TUN would reach it. The filter now turns such queries to the machine's own address on that link, where the client forwards them. Test: `names_resolve_under_the_tun_with_only_a_link_local_resolver`. The kernel needs nftables' NAT.
