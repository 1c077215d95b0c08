# N220: A restored wallet with no credit could not join with a spent invitation

**Fixed.**

- **Found by** a tester of the clients.
- **How it showed.** The guide says that a phrase restores with any invitation, even a spent one. If the wallet was empty, the client exited with "spent gift", and so had no page on which to take a new one.
- **Cause.** An empty gift was forgiven only to a client that had joined before, or had credit.
- **Fix.** It is also forgiven once a phrase has been given, which the file `restored` in the data folder records.
- **Tests.** `a_wallet_that_is_restored_with_no_credit_starts_with_a_spent_invitation`.
- **Cost.** None.
- **Tries at breaking it.** The first fix went by the request to restore, which the first start removes. A tester killed that start, and every later one failed. The test now has that case.
  A tester's interrupted restores then all started.
