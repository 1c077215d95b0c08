# scores4 2: No relay can score over 1.03 Gbps

**Fixed.**

- **Found by** an outside test.
- **How it showed.** Every pull of a relay of 1,400 Mbps read 1,027.2.
- **Cause.** A flow had one further channel, of at most 4 GiB. The pull was cut to that, and its bytes were divided by the whole 34 s.
- **Fix.** A pull gets as many channels as it needs, up to the 8 that the ledger refunds. If those are too few it is shorter, and is divided by its own length. See [the decision](../probers-own-limits.md).
- **Tests.** `a_relay_of_ten_gigabits_scores_them_on_no_more_channels_than_are_refunded`, which read 1,027 before. Its origin sends no real bytes. Also `a_pull_gets_as_many_channels_as_it_needs_and_the_ledger_refunds`.
- **Cost.** A pull of 10 Gbps locks up to 32 GiB of a prober's credit for about an epoch. It lasts 25 s, or 12 s in a team of 3. A partner of the last release takes only 2 channels, and so falls behind past about 3 Gbps.
