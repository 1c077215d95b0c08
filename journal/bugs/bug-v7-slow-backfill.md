# V7: A slow liar stalls the backfill of old epochs

**Fixed.**

- **How it showed.** The honest peers had pruned some epochs' rows, and a liar sent endless files slowly. It got 17 minutes for each epoch, so `backfilling` stayed true.
- **Cause.** A peer that ran out of time got 8 more turns, each twice as long, even when enough others had said that the rows were pruned.
- **Fix.** Once over `f` peers have said so, a peer gets one more turn, of a minute. If it then has not sent the rows, it gets only one turn of 2 s for each epoch, for the next 10 minutes.
  Stopping after one turn from the start would be simpler, but the one honest archive that still has 50 MB of rows could not send them in it.
- **Tests.** `a_slow_liar_keeps_nobody_from_backfilling_epochs_whose_rows_the_others_have_pruned` now passes.
- **Cost.** Rows that only one archive has are not copied from it if it cannot send an epoch in a minute. They stay on that archive. A liar still costs 2 s an epoch, four at a time.
- **Tries at breaking it.** Read only, and nothing was found. An honest archive that drops out during its long turn counts as slow too, so the next 10 minutes' epochs are kept without their rows.
