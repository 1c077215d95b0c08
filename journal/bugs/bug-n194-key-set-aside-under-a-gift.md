# N194: A key is set aside while a gift is on its way to it

**Fixed.**

- **Found by** a tester of the clients, on reading.
- **How it showed.** In a test, a newcomer's transfer from its gift was held up, and the join was given up. The key was then set aside, as it is when a seed phrase is typed into the page. The transfer ran, and the gift went to that key, whose file is kept but never used.
- **Cause.** A key counted as unused if the ledger showed that it held nothing yet.
- **Fix.** Nor is it unused while the wallet's record has a gift's transfer that has not expired. The page then refuses the phrase, as for any other wallet that is in the way.
- **Tests.** `a_key_is_not_set_aside_while_its_gifts_transfer_may_still_run`. It was not tried with each node as a process.
- **Cost.** If that transfer was lost, a phrase needs another folder for up to 7 epochs.
- **Tries at breaking it.** In a tester's 10 kills during a join, no gift went to a key that had been set aside.
