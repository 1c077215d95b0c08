# N37: Sudden loss at a border holds fast sockets to a crawl

**Open.** When 30% loss begins on all of a relay's users' paths at once, it can slow connections of 40 kB/s to a few kB/s for about 7 s, until it has learnt that the loss is not its own.

- **How it showed.** A reviewer saw it in a model of the estimator. It has not been seen on a real link.
- **Cause.** [S5's](bug-s5-shrinking-link.md) cut of shares. `socket_rate` compares the share with its ceiling after the cut, and `capacity` then follows the held sockets down.
- **Fix.** Not tried yet. Comparing the share before the cut may do, but S5's cases must then be run again. The cut stays, since the stalls that it ends were longer.
- **Tests.** Expected to fail: `sudden_loss_at_a_border_does_not_hold_fast_sockets_to_a_crawl`.
- **Cost.** None.
- **Tries at breaking it.** None yet.
