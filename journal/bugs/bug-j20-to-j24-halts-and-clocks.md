# J20 to J24: Five limits that the journal had recorded

**Partly fixed.** All were found by reading the journal.

| | What it said | Now |
| --- | --- | --- |
| J20 | Nothing is final while every sync takes 4 s | It no longer repeats. We expected the test to fail, and it passed: `the_log_crawls_on_when_every_sync_takes_four_seconds`. Timeouts are still capped, so far slower disks would stop the log. |
| J21 | The log waits for an absent member after a lost disk, a damaged list, or the end of an era | **No fix possible.** `the_log_waits_with_one_of_four_dead_and_anothers_disk_lost` shows the first. In each case the absent member may hold the only copy of a certified block, so going on could fork the log. In the first, the absent member, the lost disk and one liar are a quorum. The others see the same whether or not those three made a block. The way out is a restart. |
| J22 | A log that was taken over a day ahead stays ahead | **Fixed.** A clock over a day behind the log was taken for one that was never set, so the log kept its full pace. That bound is now 10 years: `a_log_that_clocks_took_two_days_ahead_gains_on_the_true_time`. Epochs last a ninth longer until the two meet. `/health` fails while a member is away and the log is 30 s behind this validator's clock: `epochs_settle_with_one_validator_down_and_anothers_clock_wrong_by_seconds_or_an_hour`. We expected that at once, but the log loses only a tenth of each second. |
| J23 | Backfill gives up rows whose holder is away | Closed by [the redesign](../epochs-by-root.md), which goes on asking: `damaged_rows_are_not_given_up_while_a_member_is_unheard`. |
| J24 | At the target size, a start reads 16 GB of idle channels first | [Partly fixed](bug-j24-start-reads-idle-channels.md). |
