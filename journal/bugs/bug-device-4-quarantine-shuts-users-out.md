# device 4: One user's UDP flows use up an exit's ports for a resolver

**Fixed.**

- **Found by** two outside tests.
- **How it showed.** After about 28,200 DNS queries in 2 minutes, no user's query to that resolver was answered. The fix of record 1 had caused it.
- **Cause.** Every ended flow kept its port from everyone for 2 minutes. Neither the ports nor the table were shared out.
- **Fix.** A port is kept for the channel that used it. Once a destination has 8,192 such ports, a channel with its share reuses its own oldest. Once the table has 131,072, a channel with its share gets only its own. No port passes between channels early.
- **Tests.** `busy_users_of_one_resolver_shut_nobody_out_and_share_no_port`, `a_full_table_refuses_only_the_user_who_filled_it_and_only_for_two_minutes`.
- **Cost.** At a crowded destination, a late answer can reach another flow of the same user.
- **Rejected, and wrong guesses.** Freeing a port once each query has had an answer. That trusts a destination to answer only once, and does nothing for other protocols. A fixed share, which enough users exhaust.
