# scores4 4: A prober reports its own upload as the relay's speed

**Open.** Its fix was undone.

- **Found by** an outside test.
- **How it showed.** With four probers of nine at 100 Mbps down and 8 up, relays of 30 had mean scores of 16.6 and 18.7.
- **Cause.** A prober serves what it fetches, and knew no limit but `link_mbps`.
- **Tried.** A prober dropped its pulls once a second scored prefix was as slow. That raised the mean score to 25.5, but [let two relays skip their pulls](bug-scores4-10-two-relays-skip-their-pulls.md), and a score that is too high is worse than one that is too low. See [the decision](../probers-own-limits.md).
- **What a fix needs.** Evidence that passes through no relay, or a rule of the ledger that weighs a pull against the same epoch's other probers. Until then `link_mbps` must be the slower direction.
- **Tests.** Expected to fail: `a_prober_that_is_far_slower_than_it_says_reports_floors_and_no_pulls` and `a_prober_that_is_far_slower_than_it_says_reports_no_pull_of_a_networks_first_relay`.
