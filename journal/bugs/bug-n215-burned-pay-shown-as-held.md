# N215: A relay that returns long after its pay was burned shows it as held

**Fixed.**

- **Found by** a tester of the operator's tools.
- **How it showed.** A relay left with 4 MB held, which the ledger burned. Started over 144 epochs after that, it showed the 4 MB as held, and after its next row as "in flight or cancelled".
- **Cause.** A relay skips old epochs in which it was idle, and so the row with the burn. It then kept its last figure for held pay through epochs in which it had no row.
- **Fix.** If it has no row in the first epoch after those that it skipped, what was held is shown as unknown. It cannot say "burned", since with an old disk that pay may have been paid.
  Reading every row while pay is held would say which, but a staked relay that was off for a week would then read 1,008 rows before it learned of any new one.
- **Tests.** `pay_that_left_the_ledger_in_skipped_epochs_is_no_longer_shown_as_held`. In the first case, run again, the 4 MB was shown as unknown, before and after the next row.
- **Cost.** None.
- **Tries at breaking it.** A tester's relay that came back 155 epochs after the burn showed the pay as unknown, and one after 120 as held too long.
