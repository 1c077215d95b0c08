# branches 2: A relay keeps the payouts that an earlier restart undid

**Fixed.**

- **Found by** an outside test of the fix for [keepers 5](bug-keepers-5-undone-rows-under-good-ones.md).
- **How it showed.** A relay ran c20f3a7e through a declared loss and one more restart. After its upgrade it still showed the undone rows. Its sums were right.
- **Cause.** Rows were checked from the newest restart only. We had known that, and had called it a cost.
- **Fix.** They are checked from every restart.
- **Tests.** `rows_that_an_earlier_restart_undid_are_read_again_once`.
- **Cost.** One request for each restart, when a relay starts.
