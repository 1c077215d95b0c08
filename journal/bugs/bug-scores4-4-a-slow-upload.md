# scores4 4: A prober reports its own upload as the relay's speed

**Fixed, where a prober can tell.**

- **Found by** an outside test.
- **How it showed.** With four probers of nine at 100 Mbps down and 8 up, relays of 30 had mean scores of 16.6 and 18.7.
- **Cause.** A prober serves what it fetches, and knew no limit but `link_mbps`.
- **Fix.** Each machine remembers what every prefix gave it in 3 epochs. If another scored prefix shows that it is on a plateau, its readings of faster relays are floors, and its pulls have no figure. As a partner it offers no more than that. The guide now says to give the slower direction. See [the decision](../probers-own-limits.md).
- **Still open.** It takes a second prefix with a score, since one relay can imitate a slow prober. So in a network's first epoch such a pull still counts, until more outvote it. A prober that is fast enough for each relay, and too slow for several at once, is not noticed.
- **Tests.** `a_prober_that_is_far_slower_than_it_says_reports_floors_and_no_pulls`, and those of `intake.rs`. Expected to fail: `a_prober_that_is_far_slower_than_it_says_reports_no_pull_of_a_networks_first_relay`.
- **Cost.** Two relays that are both 3/2 as fast as all others that a prober sees, and both fail its probes, can make it drop its pulls of them.
