# checks 1: a prober's restored wallet does not know its balance

**Fixed.**

- **Found by** an outside check of the promises, once in four runs (seed 5502).
- **How it showed.** After a prober stopped, a restore from its phrase ended in "the balance is not known yet". `wallet balance` could say the same of a prober that had merely stopped (upgrade lead 6).
- **Cause.** A wallet moves the change in old probes' purses to its account, in the background. The restore's search ended once the balance was known, just as those transfers began, and the wallet was stopped a save later. An answer in between marked the record as possibly short until the account was read again, which it never was. With no answer yet, the change was counted both in the purse and in the account.
- **Fix.** A restore also waits for those transfers, and for refunds. And an emptied purse no longer marks the record as short, since a statement reads the account afresh.
- **Tests.** `a_probers_restore_ends_with_the_exact_balance_however_long_it_takes_to_stop`, `a_prober_that_stops_as_its_change_moves_to_the_account_still_has_a_balance`.
- **With real programs.** Of 8 probers' restores, one counted 67 MB twice before the fix, and none after. The message itself showed only in those tests.
- **Cost.** A prober's restore takes a few more round trips.
- **Rejected, and wrong guesses.** We suspected the backups that the check had put back, and the new guard on nonces. Neither played a part. Having every `catch_up` wait would have delayed a prober's start.
