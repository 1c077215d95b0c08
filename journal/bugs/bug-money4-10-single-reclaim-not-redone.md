# money4 10: A lost `gifts reclaim single` is not made again

**Fixed.**

- **Found by** an outside test of 30d6a837.
- **How it showed.** After a declared loss `wallet balance` said nothing, and a stranger took the 5 GB.
- **Cause.** A single gift is reclaimed by redeeming it, and only a running client took lost gifts again.
- **Fix.** Any wallet does, as part of [one way to follow the ledger](../following-the-ledger.md). It needs no new record, so it covers what 30d6a837 reclaimed too.
- **Tests.** `a_lost_reclaim_of_single_gifts_is_made_again_by_a_wallet_that_is_not_running`.
