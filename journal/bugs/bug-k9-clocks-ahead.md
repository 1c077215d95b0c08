# K9: Clocks that were briefly ahead stop all epochs for up to a day

**Fixed.**

- **How it showed.** After every clock was an hour fast for 5 s, 662 blocks in 120 s moved the log's time by 0 ms. No epoch could end for an hour.
- **Cause.** A validator counted on from the log's time only when its clock was over a day behind it.
- **Fix.** It always goes by the later of its clock and its count from the last final block. The count runs at 9/10 of the true pace, so the log comes back to the true time, and can never run ahead of the clocks by itself.
- **Tests.** `the_logs_time_goes_on_after_every_clock_was_an_hour_fast_for_five_seconds` now passes. New: `a_log_that_clocks_took_ahead_comes_back_to_the_true_time`, which guards against counting at the full pace.
- **Cost.** Until the two meet, 10 hours for each hour of error, epochs last a ninth longer. A log that was taken over a day ahead still stays ahead.
- **Tries at breaking it.** Read only: a liar cannot wind the count on, since it starts 500 ms behind each block. While the log runs at 9/10, other nodes' estimate of its time can be a minute ahead, so an epoch's last receipts may wait for the next.
