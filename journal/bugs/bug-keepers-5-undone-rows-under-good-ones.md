# keepers 5: A relay that ran c20f3a7e through a declared loss keeps the undone payouts

**Fixed.**

- **Found by** an outside test.
- **How it showed.** After its upgrade, `/v1/epochs` still had the lost log's rows for three epochs.
- **Cause.** [The check](bug-operator-12-undone-payouts.md) went back from the newest row, and stopped at one that was right. The old program had read right rows on top of the wrong ones.
- **Fix.** It also goes forward from the restart's first epoch, and replaces rows until one is right.
- **Tests.** `undone_rows_that_lie_under_good_ones_are_read_again_once`.
- **Cost.** One more request at a start, for [each restart](bug-branches-2-rows-of-an-earlier-restart.md) of the network. Pruned rows are not checked.
- **Rejected, and wrong guesses.** Dropping all from the first wrong row would lose good ones, since only 144 are read again.
