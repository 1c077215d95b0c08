# known 8: An outage of 4 s resets a young download

**Fixed.**

- **Found by** an outside test. It is also J64 and manual 1.10.
- **How it showed.** A download that e217baac kept was reset 2.1 s into its exit's outage.
- **Cause.** To leave a dead exit in 3 s, the client [knocked](../failover.md) at it, and reset young connections if nothing answered. No rule can tell that from an outage of 4 s.
- **Fix.** The knocks are deleted, with the watch on the flow that began them. A connection is reset only once a dial by every route has failed, as in e217baac. New connections still avoid a silent exit.
- **Tests.** `a_download_of_any_age_outlasts_its_exits_outage_while_a_new_one_begins_elsewhere`, `a_download_leaves_a_dead_exit_once_a_dial_has_timed_out`. They replace the tests of the target of 3 s, which the owner withdrew.
- **Cost.** An application learns of a dead exit after 12 s, where it took 2.3.
- **Rejected, and wrong guesses.** Keeping the knocks for UDP flows alone. A call that moves changes its address, which many calls do not survive.
