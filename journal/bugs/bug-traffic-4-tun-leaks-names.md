# traffic 4: A search list takes sites' names round the TUN

**Fixed.**

- **Found by** an outside test.
- **How it showed.** The provider's resolver heard `banned-news.example.lan`.
- **Cause.** After an empty answer the C library tries its search list, and any name under `.lan` counted as local.
- **Fix.** A name with a public suffix before a private or searched domain is never asked directly, even if that search domain is bypassed. Local names go only to resolvers on the local network.
- **Tests.** `a_search_list_takes_no_sites_name_round_the_tun`, `a_sites_name_with_any_search_domain_after_it_is_not_asked_directly`.
- **Cost.** `db.prod.internal` needs `prod.internal` in the search or bypass list, since `prod` is a top-level domain.
