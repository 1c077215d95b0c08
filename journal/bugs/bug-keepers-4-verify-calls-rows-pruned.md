# keepers 4: `verify` calls rows pruned if their only holder restarts during the run

**Fixed.**

- **Found by** an outside test.
- **How it showed.** The only archive was down for 20 s. `verify` reported 20 pruned epochs, and no silent validator.
- **Cause.** It gives up on a validator that offers rows and does not send them, but counted as silent only those that had never answered.
- **Fix.** Both count, so it says that a validator did not answer and may have kept more, as it does if the archive is down from the start.
- **Tests.** `an_archive_that_stops_answering_counts_as_silent`.
- **Cost.** None.
- **Rejected.** Failing the run would let one liar make every audit of a pruned history fail.
