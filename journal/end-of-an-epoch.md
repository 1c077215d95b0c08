# The end of an epoch, and payouts under attack

## The problem

In `surge` a twentieth of the relays flood each epoch's end while a validator lies. Honest relays waited 15 s at the 99th percentile and 135 s at worst.
And the end of an epoch was decided by special cases in two places: [the ledger's](catch-up.md) and [the validator's](admission.md).
[The ledger's page](../docs/spec/ledger.md#epochs) and [the validator's](../docs/spec/ledger.md#when-validators-end-the-grace) have the rules as they are now.

## Outages

The sweep in `crates/ledger/src/clock/tests.rs` gives the median and the worst catch-up, in hundredths of an epoch. We tried about 1,800 variants on a copy of it.

| Rule, with 20 s epochs | One outage | Two | Three | Four |
| --- | --- | --- | --- | --- |
| Before: half an epoch in all, 3 extensions, 1 s for each restart, a grace that waits once | 43, 58 | 56, 95 | 61, 121 | 61, 86 |
| The same limit, and no special cases | 43, 58 | 56, 131 | 66, 132 | 64, 104 |
| A further outage stops the clock; no limit | 43, 58 | 55, 92 | 68, 121 | 83, 106 |
| The same, within 11/16 of an epoch | 43, 58 | 55, 89 | 65, 110 | 61, 86 |
| **The same, if that is the lesser wait** | 43, 58 | 55, 89 | 61, 110 | 61, 86 |

With ten-minute epochs the last row is (17, 38), (29, 73), (34, 80) and (33, 73), and the first (17, 38), (31, 73), (39, 80) and (48, 75).
No fixed limit was as good in every cell as comparing the two waits, and the comparison needs no constant.

Three things that we tried to leave out had to stay.

- **Adding up lost time.** Two outages that each postponed nothing left an epoch with under an eighth of its time for probes.
- **A count of postponements.** A network whose every gap is an outage never runs, so its first backlog never ages.
- **Settling at once after an outage that postpones nothing.** Without it the grace waited for relays to reconnect, and `stutter` read 1.06. With it, 0.98, in one run on a busy machine.

The rule that a block with 256 new receipts holds the grace open let a liar with one channel hold every grace for 25 s. It can now only double the grace.
Validators' word to each other makes it redundant. It stays because `one_validators_real_backlog_drains_although_the_others_have_none` requires it.

## The flood

At a quarter of its size `surge` met its targets (4.3 s), so we used it at 0.7 on one 8-core machine, with 70 s epochs, no newcomers, the flood from epoch 1 and the liar from 2.
One run each; the 99th percentile of each attacked epoch, in seconds. A calm one takes 2.4 to 2.6.

| | Waits | What the log of the grace's blocks showed |
| --- | --- | --- |
| Before | 9.0, 17.8, 8.0 | |
| One cutoff, and a quota for being waited for | 7.8, 13.2, 7.9 | Claims with 3% forgeries filled the log, and every validator checked them singly. Honest claims came behind, and were hedged and logged several times. |
| Forgeries, and claims over the quota, in the slow queue | 6.5, 24.8 | Honest claims were done in 1.7 s. But the liar's stalls widened a fence over *execution* times. And one stall put the whole crowd in the block that began the grace, which was not counted, so the next sweeps passed for the crowd. |
| **A fence over times of arrival in the mempool, that block included** | 3.9, 3.8, 3.3 | |

We had guessed that the rule was at fault. Most of the wait was the validators' time.

Not built: a fence over each validator's own arrivals, since attackers can send to all `n` and honest relays send to one; and a budget that each new relay adds to, since attackers can spend what the honest earned.

The whole of `surge`, on four validators of 4 cores and a generator of 8, gave 4.92 s at the 99th percentile, and **125 s at worst, which is still a miss**.
Of 26,600 payouts 15 came an epoch late, all in flooded epochs. All 15 were of relays on the first of the lab's 200 shared connections, which its observer uses too. [That was the lab's fault](graces-and-views.md#surge).

    tollgate-lab run scenarios/surge.toml --form full --validators-at A,B,C,D --secret PHRASE --out /tmp/surge

A million honest receipts from 20,000 relays on 8 cores, old and new in turns: waits of 7.6, 6.6 and 6.4 s before, and 6.7, 6.8 and 5.8 s after, with no relay left out.
The rule no longer waits for a relay's next transaction after a full one, so the lab's flood now sends 16 at once, as real relays do.

A wait of 2 s is out of reach while `grace_ms` is 2 s. Across 200 ms a relay that a liar ignores reaches a second validator about 1.4 s after the end, so we did not shorten it.

## Views that timed out after an outage

We cut and healed simulated committees 480 times. After partitions the longest gap between blocks was typically 1.6 s, and twice over 5 s; the worst was 7.6 s.
In that one the partition began early in a term. The count of fruitless views subtracted the old term's view number from the new one's, took the difference for failed views, and restarted consensus with
doubled timeouts just as it healed. That fits [the one live case](catch-up.md#in-the-lab) that was looked at, which began with a term too. With the count put right, no partition of 800 outages was among the 12 slowest,
which took 3.4 to 4.7 s and were all power cuts. We did not reproduce the live case of clocks in 1970.

## Under faults

| Live, without control runs | Catch-up | Longest payout wait | Violations |
| --- | --- | --- | --- |
| `bad-night` | 0.47 | 4.3 s | 0 |
| `long-split` | 0.35 | 2.7 s | 0 |
| `aftershocks` | 0.65, 0.87, 0.52, 0.78, 0.59, 0.70 | | 0 |
| `stutter` | 0.42, 0.52, 0.94, 0.74, 0.54, 0.34, 0.98 | | 0 |

Only `stutter` was run after the change that it prompted. `driftway` and `siege` were not run.
