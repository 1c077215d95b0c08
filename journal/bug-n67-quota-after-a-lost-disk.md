# N67: An old or empty data folder gives a relay a new monthly quota

**Partly fixed.** A relay that comes back with an old or empty data folder can pass its monthly quota by what it carries until it has read its count back from the ledger, and by the bytes of that month that nobody signed for or whose rows all validators have pruned.

- **Found by.** A tester of the operator's tools.
- **How it showed.** With `monthly_quota_gb = 1`, a user got 2.0 GB in one month, and the relay's status said 1.0.
- **Cause.** The month's count was only in the data folder.
- **Fix.** A relay with a quota adds up the month's rows, and asks the ledger for those that its accounts lack. It raises its count to that sum, with the ledger's totals for epochs that have not settled.
  It serves meanwhile, since promise 5 does not let it wait for a ledger that may be away. The ledger knows nothing of bytes that were not signed for.
- **What is left, and why.** No rule can mend it. With an old disk and no ledger, a relay is in exactly the state of one that was stopped when that disk was copied, and has carried nothing since. Promise 5 makes that one serve, so this one serves too.
  Unsigned bytes were counted only on the lost disk, and a row that all have pruned is nowhere. Guessing high would rest relays that have quota left. A running total for each relay in the ledger would mend the pruned rows alone, and was not built.
- **Tests.** `an_empty_disk_gives_a_relay_no_new_quota`, `an_old_disk_gives_a_relay_no_new_quota`. Expected to fail: `an_empty_disk_gives_no_new_quota_to_a_relay_that_cannot_reach_the_ledger`.
- **Cost.** The format of a relay's files changed. After a lost disk it asks for up to a month of rows, 4,464 of them, one at a time. A key that was never used asks for none.
- **Tries at breaking it.** The tester's case was run again, at 2 Gbps. The user got 1.25 GB with an empty folder and 1.05 GB with an old one, and the status agreed. The excess passed in the 1.5 s after the start.
  A tester found [N118](bug-n118-quota-on-one-validators-word.md).
