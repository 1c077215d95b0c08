# J113: A killed client's saved balance is too high

**Open.**

- **Found by** an outside test.
- **How it showed.** It lacks what was signed in the last 20 s, and says "at most".
- **Cause.** Signed totals are saved every 20 s. Asking the ledger about channels beside the account would link them.
- **Tests.** `the_saved_balance_of_a_client_that_was_killed_counts_all_that_it_signed` is expected to fail.
- **What is left.** No fix was tried. It needs a write before each receipt, which is on the hot path.
