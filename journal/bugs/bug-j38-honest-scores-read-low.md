# J38: Honest relays score under 0.9 of their links

**Open.**

- **Found by** the lab. [The journal](../honest-tail.md) has the traces, and every change that was tried.
- **Cause.** A busy relay's users keep 8 to 16% of the wire during a pull, and a lossy path is repaired from start to end. Crediting either would count bytes that no prober saw.
- **What it costs.** Pay is held only if a relay delivers more than it scores. Behind shaped links with users that never paused, one on 3 Mbps mostly scored 2.2 to 2.4 and had nothing held in 24 epochs. One on 1 Mbps with 40 users had up to five scores withheld, then 0.2 to 0.7, and had been paid in full by the twelfth epoch.
- **Partly mended.** [Pulls lose less, and first pulls that met a crowd are repeated](../reading-a-link.md).
- **In a stampede** [users' handshakes, uploads and repeats take a quarter of a small link](../scores-in-a-crowd.md#the-stampede), even from a probe with priority. The 5th percentile is 0.66.
- **Tests.** Expected to fail: `an_honest_relay_on_a_lossy_path_scores_nine_tenths_of_its_link`, which reads 0.76 on average.
- **The test's bound held by chance.** It asked one run for 0.78. Over 40 seeds the last release reached that in 19, with a mean of 0.758, and the next in 18, with 0.757. `identities_on_one_link_share_it_and_honest_relays_keep_their_scores` likewise misses its floor of 0.6 in a few seeds under both.
- **Their bounds now.** The first replacements judged only a mean and a median, so one run could give 0 and pass. That was found by an outside test of the fix. Each has a floor on every run again.

  | Figure, in links | 30d6a837 | This code | Bound |
  | --- | --- | --- | --- |
  | An honest score, lowest | 0.568, of 40 seeds | 0.589, of 16 | 0.56 in each of 16 runs |
  | Its mean | 0.759, with a standard deviation of 0.063, in a second count of the 40 | 0.755, of 16 | 0.727, which is two standard errors of 16 runs under 0.759 |
  | The ring's share, lowest | 0.513 at seed 5, its only miss of 0.6 in 26 seeds | 0.493 at seed 0, its only miss in 12 | 0.6 in each of 3 runs. Later changes moved seed 0 to 0.73. |

  The first two bounds rest on 30d6a837's figures. **The ring's floor rests on this code's own lowest run**, which would fail a floor of 0.51. Its other 11 runs gave 0.63 to 0.75. So few misses neither show a regression nor rule one out.
  A change of random draws will put one of 16 honest runs under the lowest of 40 about 2 times in 7. Compare 40 seeds of both before calling that a regression, or chance.
