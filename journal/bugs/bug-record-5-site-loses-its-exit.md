# record 5: A site changes its exit because others download

**Fixed.**

- **Found by** an outside test.
- **How it showed.** A bank that was asked for 20 bytes left its exit of 5 Mbps once the user had downloaded elsewhere at 50.
- **Cause.** Every site leaves a path that is slow, and the path is then closed.
- **Fix.** A site stays on a path whose only fault is its speed, until one of its own downloads has lasted 2 s. The path stays open for an epoch after such a site last used it. The market model's bound holds.
- **Cost.** That path's channel stays prepaid meanwhile. A site with long downloads still moves.
- **Tests.** `a_site_that_needs_no_speed_keeps_a_slow_exit_while_others_download`.
- **Rejected, and wrong guesses.** A site with no timed download stayed on a path that was only slow, and that path stayed open for an epoch. The test passed. But in the market model, identities on one fast link then got 1.3015 times their share of traffic, against a bound of 1.3. That was not traced, and the change was undone. Today's rule is close to it, so the margin is probably thin.
