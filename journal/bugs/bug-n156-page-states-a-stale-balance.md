# N156: The page's forms state a balance that the ledger has not borne out

**Fixed.**

- **Found by** a tester of the clients.
- **How it showed.** A user gave 4 GB of 5 away, started with her relays blocked, and pasted a new invitation. The page said "Your credit is now 4.9 GB", and offered to give up to 4.8.
- **Cause.** [P11](bug-p11-stale-balance.md)'s fix missed these two forms, which read the wallet's record as it stood.
- **Fix.** Both use the known balance, and give no figure without one.
- **Tests.** `the_pages_forms_state_no_balance_that_the_ledger_has_not_borne_out`.
- **Cost.** "Add credit" waits up to 3 s for a balance.
- **Tries at breaking it.** A tester's page said "not known" while its relays were blocked, and gave the right figures otherwise.
