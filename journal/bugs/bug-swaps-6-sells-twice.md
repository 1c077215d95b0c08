# swaps 6: the same `wallet sell` sells twice in a day

**Fixed.**

- **Found by.** An outside test.
- **How it showed.** It did so when it was run again after 6.5 hours, or twice at once.
- **Cause.** The guard ended at the swap's deadline, and was checked before the folder's lock was taken.
- **Fix.** It lasts for a day, and is checked under the lock.
- **Tests.** `on_anvil_the_same_command_twice_at_once_makes_one_sale`, `on_anvil_the_same_command_sells_again_only_after_a_day_of_the_ledgers_time`.
- **Cost.** None.
- **What failed, and wrong guesses.** The first fix compared the machine's clock with a deadline in the ledger's time, so a clock that was fast would have sold twice. Both are now the ledger's.
