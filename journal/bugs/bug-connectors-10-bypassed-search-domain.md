# connectors 10: A bypassed domain's hosts go through an exit if it is also the search domain

**Fixed** for this machine's connections.

- **Found by** an outside test.
- **How it showed.** With `--bypass uni.ir` and `search uni.ir`, `www.ee.uni.ir` went through an exit.
- **Cause.** It was taken for the site `www.ee` with a search domain after it. But the search for an `A` record ends at `www.ee`'s own fake IP.
- **Fix.** For such a query and its connections, the bypass list decides.
- **Test.** `a_bypassed_domain_keeps_all_its_hosts_when_it_is_also_the_search_domain`.
- **What is left.** An `MX` or `TXT` query for such a name, and a guest's connection to it, still go to an exit. Those can be searches, and going directly would show the router a site that is not on the list.
