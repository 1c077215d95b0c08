# record 5: A site changes its exit because others download

**Open.**

- **Found by** an outside test.
- **How it showed.** A bank that was asked for 20 bytes left its exit of 5 Mbps once the user had downloaded elsewhere at 50.
- **Cause.** Every site leaves a path that is slow, and the path is then closed.
- **Tests.** `a_site_that_needs_no_speed_keeps_a_slow_exit_while_others_download`, which is expected to fail.
- **Rejected, and wrong guesses.** A site with no timed download stayed on a path that was only slow, and that path stayed open for an epoch. The test passed. But in the market model, identities on one fast link then got 1.3015 times their share of traffic, against a bound of 1.3. That was not traced, and the change was undone.
