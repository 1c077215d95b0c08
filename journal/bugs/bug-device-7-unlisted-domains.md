# device 7: Some sites' names reach the router through the search list

**Fixed by a refusal,** for the machine's own settings.

- **Found by** an outside test.
- **How it showed.** `a.nom.za.lan` and `a.eth.lan` were asked of the router.
- **Cause.** A site's name was known by a label on the public suffix list. That has `za` only with second levels, and lacks other naming systems.
- **Fix.** `za`, `alt`, `eth`, `bit`, `crypto`, `loki` and `ygg` count as top-level domains.
- **Tests.** `a_sites_name_with_any_search_domain_after_it_is_not_asked_directly`.
- **A second fix.** No list can be whole, but a search asks for the bare name first. For 30 s after `news.geek`, no name that begins with it is asked locally: `a_search_list_takes_no_name_under_an_unknown_top_level_domain_round_the_tun`. At first that let a lookup of `films.nas` hide `films.nas.lan` (lanes 5, found by an outside test). A search for an `A` record ends at the fake IP, so those queries are now exempt.
- **Rejected.** Refusing every local name of several labels, which home servers use. Asking the router for `geek.lan` first (RFC 9156): some deny a name that only has children.
- **A third fix.** With `ndots` above 1, the search comes before the bare name. No site then loaded under a public search domain: `site.org.fritz.box` got a fake IP, which ended the search. Such a name is now first asked through an exit, for up to 4 s, and is denied if it is denied there: `a_search_that_comes_before_the_bare_name_finds_the_site_and_keeps_it_from_the_router`.
- **joins 1.** That lookup first took bypassed names through the exit too, where an intranet's are denied. They are now exempt, so a search domain that is bypassed still ends such a search.
- **joins 3.** Some zones answer a missing name with no error and no record (RFC 9824). That now counts as a denial too, if both `A` and `AAAA` get it.
- **Two attempts that were undone,** once an outside test had broken them. Denying such names outright lost `api.dev.acme.com` (ports 1). Asking the router for `geek.lan` before `news.geek.lan` lost local names whose parents it denies or forwards (ports 2), and did nothing against one that claims every name.
- **device 11.** A second reader found that undoing the first attempt (b735170f) brought a case back, and that the test's name was changed from `blocked.example` to `absent.example`, which hid it. If the search domain has a wildcard, or the exit is silent for 4 s, the search ends at `site.org.fritz.box`. Every answer about that name is then the same as about a wanted `api.dev.acme.com`. Answering silence with `SERVFAIL` was tried and undone: glibc searches on, and in an outside test a 9 s outage sent `api.dev` to the public site of that name.
- **The last case.** With `ndots` above 1, a name under a top-level domain that no list has looks like `films.nas.lan`, and was asked locally.
- **The refusal.** No answer to such a query is right, so the TUN no longer starts with `ndots` above 1 and a search domain, and says what to change. With no search list, the domain of the machine's own name counts, as it does for glibc. A refusal at the start alone would miss a lease that brings a search list later, so every query is then refused until the file is mended. That deleted the third fix and its 4 s timer. Tests: `the_tun_refuses_a_search_that_would_ask_the_router_for_a_site_under_an_unknown_domain`, `the_tun_refuses_a_search_that_would_end_at_a_wildcard`, `the_tun_refuses_a_search_that_no_exit_would_answer`.
- **What is left (reasoned, not run).** A container's own `resolv.conf`, or a program's `RES_OPTIONS`, cannot be seen. With `ndots` above 1 there, a search can still end at the wrong name, and the router can hear a name under an unlisted top-level domain. The third fix never covered them, since it read the same files.
- **A fourth fix, for guests.** The TUN now [knows a guest's query](../fake-ips-and-guests.md). A guest's name with several labels before its private or search domain is not asked of the router, unless it is bypassed. That ends the leak from containers, and costs them `films.nas.lan`. The wrong site remains, and so does the leak from a program on the machine, from a guest that asks by a DNS server there, and under a bypassed search domain. Tests: `a_guests_search_takes_no_name_under_an_unknown_domain_to_the_router`, `a_guest_behind_a_masquerade_learns_nothing_of_the_users_lookups`.
