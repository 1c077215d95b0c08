# N221: `wallet history` failed if the wallet's record was damaged

**Fixed.**

- **Found by** a tester of the clients.
- **How it showed.** With `data/wallet` damaged the command failed outright, although its own file was sound, and only that says how a payment ended.
- **Cause.** It also lists the record's channels and gifts, and gave up at their error.
- **Fix.** It lists the payments, and says what it left out and why.
- **Tests.** `the_history_lists_payments_although_the_wallets_record_is_damaged`.
- **Cost.** None.
- **Tries at breaking it.** A tester ran the first case again, and it passed.
