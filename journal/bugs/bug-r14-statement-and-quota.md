# R14: The statement is wrong after a day off, and a wrong clock resets the quota

**Fixed.**

- **How it showed.** After 150 epochs off, 5 MB that had been paid showed as in flight for ever. A boot in 1970 gave a whole new monthly quota.
- **Cause.** A relay skipped all but the last 144 epochs. Any change of month began a new count.
- **Fix.** It skips no epoch that it had receipts saved for, nor the 24 after its last traffic or score. If such old rows cannot be had, their bytes are shown as unknown. The month is the ledger's, and only a later one begins a new count.
- **Tests.** `a_relay_that_was_off_for_over_a_day_still_shows_what_was_saved_before`, `a_boot_with_the_clock_in_1970_does_not_forget_what_the_month_has_used`.
- **Cost.** A relay that restarts during a halt can begin its new month late.
- **Tries at breaking it.** Only read, for an unknown month and for a long absence whose rows are pruned. Nothing was found.
