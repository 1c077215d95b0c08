# owners 10: A sponsored relay that has left says that its stake is back in its account

**Fixed.**

- **Found by** an outside test.
- **How it showed.** The account had 0, and the sponsor had the stake.
- **Cause and fix.** The notices were written for a relay's own stake. Once a bond is gone the ledger no longer says whose it was, so both now say that it returns to whoever paid it.
- **Tests.** `a_relay_that_has_left_is_not_told_that_a_stake_which_may_be_lent_is_in_its_account`.
