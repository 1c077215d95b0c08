# lists: A country's list makes the TUN start slowly, and the page cannot turn it on

**The page is fixed, and the start partly.**

- **Found by** an outside test.
- **How it showed.** With 22,000 ranges the machine was offline for 25 to 41 s at each start. With 2 MB of domains, **Turn on** got a bare 413.
- **Cause.** The gate had a policy rule for each range, for sockets that are tied to a link, and the kernel compares each new rule with all others. The form and `/v1/tun` had the web library's limit of 2 MB.
- **Fix.** Beyond 1,024 ranges of a family, only the local ones get such a rule. Both requests may have 64 MiB, once their key has been checked.
- **Tests.** `a_countrys_ranges_add_routes_and_no_rules`, `the_page_turns_the_tun_on_with_a_countrys_domains`.
- **Cost.** With such a list, a tied socket is refused a bypassed range.
- **What is left.** On a crowded machine the first page now came after 9.1 s, against 1.7 s with 100 ranges, where the outside script allows 8.4. That is one run. The rest was not profiled; the filter is loaded six times at a start.
- **Rejected (reasoned).** `throw` routes in place of the rules: a tied IPv6 socket passes over them.
