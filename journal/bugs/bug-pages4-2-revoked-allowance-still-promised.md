# pages4 2: A revoked allowance is still promised

**Fixed.**

- **Found by** an outside test of 30d6a837.
- **How it showed.** The page said for 26 minutes that the next credit comes by itself.
- **Cause.** Between periods the wallet asked about its allowances once a day.
- **Fix.** Whenever its account is read anyway, as it is for an open page, a holder asks if she has not for 30 s. `wallet balance` always asks. With two allowances, see [money4 5](bug-money4-5-holder-of-two-is-not-told.md).
- **Tests.** `a_holder_who_is_looking_at_her_balance_learns_of_a_revocation_within_a_minute`.
- **Cost.** At most one more query for each withdrawal of a holder, and two a minute while her page is open. Neither names her account at a new time.
