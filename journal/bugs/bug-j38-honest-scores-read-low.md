# J38: Honest relays score under 0.9 of their links

**Open.**

- **Found by** the lab. [The journal](../honest-tail.md) has the traces, and every change that was tried.
- **Cause.** A busy relay's users keep 8 to 16% of the wire during a pull, and a lossy path is repaired from start to end. Crediting either would count bytes that no prober saw.
- **What it costs.** Pay is held only if a relay delivers more than it scores. Behind shaped links with users that never paused, one on 3 Mbps mostly scored 2.2 to 2.4 and had nothing held in 24 epochs. One on 1 Mbps with 40 users had up to five scores withheld, then 0.2 to 0.7, and had been paid in full by the twelfth epoch.
- **Partly mended.** [Pulls lose less, and first pulls that met a crowd are repeated](../reading-a-link.md).
- **In a stampede** [users' handshakes, uploads and repeats take a quarter of a small link](../scores-in-a-crowd.md#the-stampede), even from a probe with priority. The 5th percentile is 0.66.
- **Tests.** Expected to fail: `an_honest_relay_on_a_lossy_path_scores_nine_tenths_of_its_link`, which reads 0.80.
