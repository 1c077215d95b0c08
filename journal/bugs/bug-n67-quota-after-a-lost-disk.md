# N67: An old or empty data folder gives a relay a new monthly quota

**Partly fixed.** A relay with an old or empty data folder can pass its quota by what it carries until it reaches the ledger, and by that month's bytes that nobody signed for.

- **Found by.** A tester of the operator's tools.
- **How it showed.** With `monthly_quota_gb = 1`, a user got 2.0 GB in one month, and the relay's status said 1.0.
- **Cause.** The month's count was only in the data folder.
- **Fix.** At first a relay added up the month's rows, which missed those that were pruned. It now reads [its totals from the ledger](../totals-on-the-ledger.md), and raises its count to those.
  It serves meanwhile, since promise 5 does not let it wait for a ledger that may be away.
- **What is left, and why.** No rule can mend it. With an old disk and no ledger, a relay is in exactly the state of one that was stopped when that disk was copied, and has carried nothing since. Promise 5 makes that one serve, so this one serves too.
  Unsigned bytes were counted only on the lost disk. Guessing high would rest relays that have quota left.
- **Tests.** `an_empty_disk_gives_a_relay_no_new_quota`, `an_old_disk_gives_a_relay_no_new_quota`, `an_empty_disk_gives_a_new_quota_only_until_the_relay_reaches_the_ledger`. Expected to fail: `an_empty_disk_gives_no_new_quota_to_a_relay_that_cannot_reach_the_ledger`.
- **Cost.** One read through the log at each start.
- **Tries at breaking it.** The tester's case was run again, at 2 Gbps. The user got 1.25 GB with an empty folder and 1.05 GB with an old one, and the status agreed. The excess passed in the 1.5 s after the start.
  A tester found [N118](bug-n118-quota-on-one-validators-word.md).
