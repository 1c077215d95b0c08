# money4 9: An allowance that is redeemed again after a loss never renews

**Fixed.**

- **Found by** an outside test of 30d6a837.
- **How it showed.** Its holder was told that her giver had ended it, while he saw "Still renewing".
- **Cause.** A round listed her gifts before it learnt of the restart, and then saved them as asked about on the new log.
- **Fix.** A round saves the log on which it began. `wallet allowances` first [follows the ledger](../following-the-ledger.md), which takes the gift again. Redeeming a link always has its allowance asked about again, which mends a wallet that 30d6a837 left so.
- **Tests.** `an_allowance_whose_taking_a_restart_has_undone_is_taken_again_and_renews`, `an_allowance_that_a_restart_has_lost_is_not_blamed_on_its_giver`.
