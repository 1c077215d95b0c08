# J61: an exchange paid up to 4 MiB beyond its locks' fees

**Not a bug.**

- **Found by.** An outside reading of this journal.
- **How it showed.** That was left over after a run of 73 swaps.
- **Cause.** Each trade changes the budget in the exchange's offer, and each change costs 64 KiB. 4 MiB is 64 of them. The test accounts for an exchange's credit to the unit after a purchase and a sale, and passes on c20f3a7e's swap code too.
- **Tests.** `on_anvil_an_exchange_pays_only_for_its_locks_and_for_each_change_of_its_offer`.
- **Cost.** None.
