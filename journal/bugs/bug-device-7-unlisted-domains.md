# device 7: Some sites' names reach the router through the search list

**Partly fixed.**

- **Found by** an outside test.
- **How it showed.** `a.nom.za.lan` and `a.eth.lan` were asked of the router.
- **Cause.** A site's name was known by a label on the public suffix list. That has `za` only with second levels, and lacks other naming systems.
- **Fix.** `za`, `alt`, `eth`, `bit`, `crypto`, `loki` and `ygg` count as top-level domains.
- **Tests.** `a_sites_name_with_any_search_domain_after_it_is_not_asked_directly`.
- **What is left.** A name under a top-level domain that neither list has looks like `films.nas.lan`, and is asked locally. Expected to fail: `a_sites_name_under_an_unknown_top_level_domain_is_not_asked_directly`.
