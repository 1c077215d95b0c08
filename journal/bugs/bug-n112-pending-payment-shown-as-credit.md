# N112: A killed command's payment, or any in a prober's folder, is still shown as credit

**Fixed.**

- **Found by** a tester of the fix for [N82](bug-n82-credit-given-away-is-shown.md).
- **How it showed.** A `send` was interrupted, and ran after the client had read its account. `/v1/status` gave 1 GB too much for 2 to 9 s. A prober's page showed 40 GB that a command had paid, for 1 to 3 s.
- **Cause.** Only a change in the history's length had the account read, and a killed command writes no second line. A prober did not look at the history at all.
- **Fix.** `CommandWatch`, in the wallet's crate, serves both. While the history has a pending transaction that has not expired, every request waits for a fresh reading.
- **Tests.** `a_running_client_does_not_show_credit_that_a_killed_command_pays_late` and `a_probers_page_does_not_show_credit_that_a_command_has_paid`.
- **Cost.** After a killed command, each request reads the account, for up to an hour or until another command settles it. If the ledger is out of reach then, requests wait 3 s and show no balance. `/health` and `/proxy.pac` do not wait.
- **Tries at breaking it.** The tester's cases, run again by its fixer.
  Twelve of a tester's sends, nine of them interrupted, showed no stale balance.
