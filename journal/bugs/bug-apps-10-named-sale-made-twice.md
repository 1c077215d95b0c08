# apps 10: `sell --id` sells again from a second copy of the key

**Fixed.**

- **Found by** an outside test.
- **How it showed.** 20 GB were sold under one id, with no question.
- **Cause.** Only the swaps' folder knew the id. A lock's id also covers the deadline, and the ledger forgets ended locks.
- **Fix.** From version 3 such a sale's lock is a `NamedLock`, whose name the ledger keeps for ever, as a transfer's. A second copy is refused.
- **Tests.** `on_anvil_an_id_is_sold_once_by_copies_of_a_key_that_ask_at_once_or_later`.
- **Cost.** Two digests in the ledger for each named sale, and one more read.
- **Rejected, and wrong guesses.** A named transfer to oneself would need no new message, but costs a second fee, and a kill between the two would use up the id. A purchase needs no name, since nothing happens until its buyer pays.
