# keepers 1: `backfilling` is false while a member that is away has the missing rows

**Fixed.**

- **Found by** an outside test.
- **How it showed.** One of two archives got a new disk while the other was down for a minute. It then said `"backfilling": false`, so the other's disk was replaced too, and the old rows were gone.
- **Cause.** One set of epochs decided both what a validator waits for and what it tells its operator. The wait must end after a minute, or one dead member would keep it from serving.
- **Fix.** An epoch still counts as missing, in the status and the metric, until every member says that it lacks it, or has answered in two rounds running and not sent it.
- **Tests.** `an_archive_with_a_new_disk_is_backfilling_until_it_has_the_rows_of_one_that_was_away`.
- **Cost.** An archive that lacks rows stays `backfilling` until a dead member returns or is evicted.
- **What failed.** Our first fix counted only peers whose answers could be read. A liar that sends nonsense then looked absent, and `a_slow_liar_keeps_nobody_from_backfilling_epochs_whose_rows_the_others_have_pruned` failed.
