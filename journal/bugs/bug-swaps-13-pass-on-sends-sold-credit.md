# swaps 13: `pass-on` sends away credit that has been sold

**Fixed.**

- **Found by.** An outside test.
- **How it showed.** After a restart that lost a sale's blocks, the relay passed the 10 GB on, and kept both halves.
- **Cause.** The standing order took the whole balance.
- **Fix.** It leaves what the wallet's sales still have to lock, and so does a new sale. A paid seller whose lock's epoch has passed locks again with a later one, for as long as the ledger would have remembered the first.
- **Tests.** `on_anvil_earnings_are_not_passed_on_while_a_restart_has_left_a_paid_sale_unlocked`.
- **Cost.** None.
- **What failed, and wrong guesses.** Locking before passing on would not do, since the lock can fail and the transfer succeed.
