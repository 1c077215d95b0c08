# N182: A client that cannot connect never prints the link to its page

**Fixed.**

- **Found by** a run with an invitation of 5 MB. A pass and the smallest channel take 5.3 MB.
- **How it showed.** The log said `empty wallet`, and to redeem a gift. The page takes one only by its link, which was not printed.
- **Cause.** The link was printed with the proxies' addresses, once there was a path.
- **Fix.** It is also printed when the first wait for a path fails. With `--json` the output is as it was. The user's guide says how much a first connection takes; the giver of a smaller invitation is not warned.
- **Tests.** `a_client_with_too_little_credit_to_connect_says_where_its_page_is`.
- **Cost.** None.
- **Tries at breaking it.** A tester's client with 5 MB printed its link.
