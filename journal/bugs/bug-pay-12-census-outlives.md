# pay 12: A census stays in force beyond its 48 epochs

**Fixed.**

- **Found by** an outside test.
- **How it showed.** Its figures stood until the next void census, which can be 30 epochs later.
- **Cause.** Its age was checked only in an epoch with a census.
- **Fix.** From version 3 it is checked in every drawn epoch. The promise checker now allows a lapse only at that age.
- **Tests.** `a_census_lapses_on_time_though_that_epoch_has_no_census`.
- **What failed.** With only that change, the first census after the lapse counted even in an outage, since the one before it had been void for the same. An existing test caught it. The lapse now forgets that earlier verdict.
- **Cost.** None.
