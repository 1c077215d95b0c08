# Catching up after outages

## The problem

A backlog should be paid within an epoch of healing. `siege` read 0.87 to 0.99, and about half of 21 random scenarios 1.03 to 1.8.
[The rule](epochs-and-caps.md#an-outage) gave every outage half an epoch afresh, three times, and a fourth gave the next epoch a whole one.

The ledger's clock is pure, so we swept it (`crates/ledger/src/clock/tests.rs`): one to four outages of a quarter of an epoch to five, beginning
anywhere, with relays that need 4.5 s to reconnect. It takes a second. The old rule's worst cases there were the lab's: 1.2, 1.35, 1.8 and 2.0.

## The options

Median and worst catch-up in the sweep, in epochs of 20 s, with no time for validators to restart.

| Rule | One outage | Two | Three | Four |
| --- | --- | --- | --- | --- |
| Half an epoch each time | 0.60, 1.21 | 0.86, 1.35 | 1.02, 1.78 | 1.10, 2.01 |
| Three eighths each time | 0.48, 1.21 | 0.67, 1.22 | 0.81, 1.60 | 1.10, 1.88 |
| A quarter, plus what was lost, up to three eighths; no limit in all | 0.48, 0.48 | 0.61, 0.83 | 0.70, 1.11 | 0.83, 1.30 |
| The same, half an epoch in all, and then the grace waits 3 s | 0.48, 0.48 | 0.60, 1.10 | 0.61, 1.35 | 0.63, 1.23 |
| The same, and then the grace waits 5 s | 0.48, 0.48 | 0.57, 0.73 | 0.60, 1.00 | 0.71, 1.19 |
| **In proportion to what was lost, up to a half; then the next epoch takes over** | 0.43, 0.58 | 0.56, 0.95 | 0.61, 1.21 | 0.61, 1.02 |

With ten-minute epochs the first row is 0.51, 1.01, 1.37 and 1.45 at its worst, and the last 0.38, 0.73, 0.80 and 0.76. [The ledger's page](../docs/spec/ledger.md#epochs) has the rule.

The fifth row is better on paper, and the lab turned it down twice.

- **Three eighths of 20 s is too little to measure in.** Nine turns at one relay come one after another. After an outage that took all the visits,
  the median score fell from 0.78 of the link to 0.68, and in one run three of twelve were withheld. With ten seconds it is 0.82 to 0.88. Long epochs keep three eighths.
- **Restarting is not free.** A partition costs about 1.5 s after healing, and a power cut 4 to 5 s. Each outage that an epoch waits through adds that, and
  the wait in the grace kept the first backlog for the sake of the second: 1.03 in `aftershocks`. Now that epoch settles at once, unless the next is far off.
  A later run read 1.20, by a second stretch that only just fitted, so each outage now also uses up a second of the overtime. With 3 s of restart in the sweep, that
  takes the share of triple outages over 1.0 from 25% to 12% if relays need 2 s (the old rule: 75%), and changes nothing if they need 4.5 s. It also raised the worst pair from 0.82 to 0.95.

Tried in the sweep and dropped: charging 3 s for each outage (some epochs got no time to be measured), always stretching if relays had had no time to return (four
outages got worse), and pulling the end back to where the last outage began (no gain).

We did not end epochs early. Seats' moments and held reports depend on the end, and a liar who can cause a silence could then hurry an epoch.

## The short cases

The old rule's 1.21 for a single outage had two causes. A gap of under a third of a short epoch was no outage, and a short one in a grace moved nothing, since moving
cost five minutes. An outage is now any gap over 5 s, and moving an ended epoch costs ten seconds, so the exception is gone.

For shorter halts the ledger cannot tell a partition from a dead leader. There the relay helps: an answer that comes after a failure, or a twentieth of an epoch late, makes it claim all
that came meanwhile. `stutter`'s partition of 2.4 s across an epoch's end went from 1.78 to 0.32.

## Less time to measure must not cost pay

A withheld score gives no cap, so a long epoch that the seats missed left a full relay behind for good. Giving those hours the next score's cap was turned down before, since it pays beyond
the published caps. But the ledger chooses the end that it publishes. If over a fifth of a long epoch's scores lack a quorum, it ends where it was due, and the next starts there.
Epochs still abut, so no hour is counted twice. The hours are handed on once, or a network that is always short of seats would carry them for ever; and a newcomer is kept off that roster,
or it would get cap for an outage that it had no part in. The lab then shows the epoch's true wait, which is long.

Two kinds of vote were also wrong, and both fell on the long epoch.

- A fetch that the epoch's end cut off while it waited in line voted about 0.1 Mbit/s. One epoch's median score was 0.05 of the link. With under half of its bytes it is now no vote.
- A partition also lies between seats and relays, and those visits were reported as failures, up to four of a relay's nine. A seat now reports a failure only if it can reach the ledger, and otherwise tries again in the overtime.

## Slow disks

With 400 ms syncs on every validator, nothing settled for the minute that it lasted. Each doubling of the engine's timeouts took half a minute, and two were not enough in time. They now double twice
when views last over twice their timeout. Epochs then settled during the fault, up to 44 s late, one of them unscored. In the simulation the halt went from 30 s to 10 s at 600 ms, and at 1,000 ms it stayed near 45 s.

Our first version went by the views' mean length. After a partition that includes the partition, so in `siege` the timeouts were quadrupled for no reason, and every turn of the liar's cost
seconds. It now takes at least two long views, and half of those that failed. The lab's run with slow disks was not repeated after that; the simulation's was.

## In the lab

    sudo target/release/tollgate-lab run scenarios/aftershocks.toml --form live --no-control --out /tmp/aftershocks

Each run had two cores of a loaded machine, and was 66% to 82% busy. The figures are for each healing in turn.

| | `aftershocks` | `stutter` |
| --- | --- | --- |
| Before | 0.69, **1.37**, **1.02**, 0.67, **1.19**, 0.69 | **1.78**, 0.80, 0.98, 0.78, 0.58, 0.38, **1.18** |
| Now | 0.66, 0.69, 0.93, 0.58, **1.17**, **1.13** | 0.63, 0.66, 0.98, 0.78, 0.58, 0.38, 0.83 |
| Now, again | 0.66, 0.61, 0.87, 0.52, 0.68, 0.76 | |

Honest pay was 1.000 in all. One partition of 90 s gave 0.61, and five pauses of all validators 0.40 to 0.81.

- In the run that read 1.17, the pause ended just as the engine began a new era, and nothing was final for 8 s, until the timeouts doubled. Ten more pauses did not repeat it, and we did not find the cause. We suspected small batches
  that are named before a quorum has them, but making them wait changed nothing that we could measure, so that was not kept.
- On the build before the last rule, one lone outage read 0.87, because its epoch settled 0.3 of an epoch after its end. Two repeats did not show it.
- The full form read 1.25 on that build. It asks that the whole epoch that was running at a healing be covered, so a second outage that cuts off that epoch's last receipts counts against the first.
- Our one run of `siege` was void, on four cores and behind 26% of the time, and had the mistake above. It read 2.9, with most scores withheld. [The last check](final-check.md) is the place to look for that scenario.

## Pay left unpaid in `overload`

`overload` ended with 0.88 to 0.91 of honest pay paid. None is burned: it is held above the caps, and the run ends while it is being paid off, most of what was left going in the last epoch. The caps are low because the scores are,
0.1 to 1 Mbit/s on links of 3 that deliver 1 to 2.

- A newcomer's fetch was cut off 1.5 s after its first byte, while it still waited behind someone's burst of up to 4 s. Its time now counts from when bytes flow. That alone gained nothing (0.91 in a void run, then 0.82).
- A probe that waited in the relay's line was overtaken by every later arrival. With that mended too, pay was 0.946.
- With 20 s epochs, nine probes sized for the link before it was throttled do not fit. The first score is then a few hundred kbit/s, and `unconfirmed` holds the next to it.

We hoped that the rest was an effect of short epochs. It is not. With 80 s epochs, and all of the above, pay was 0.90: nearly half of the votes at some relays were still under 0.5 Mbit/s, and scores 0.2 to 1.7 where about 2 was delivered.
So a relay that stayed this overloaded for a week of scored epochs, or left meanwhile, would lose pay. One whose link recovers loses none. We did not let a relay's volume raise its score.

## What is left

- A relay that is cut off from a *running* ledger, or a halt that ends just after a settlement, waits for the next one like any receipt of that moment. The lab counts that as up to one epoch and a grace,
  though no payout is late. Only paying between settlements would change it.
- With 20 s epochs, three or more outages in a row can still pass 1.0, since each restart is a tenth to a quarter of an epoch.
- If fewer than a fifth of the scores are withheld, those relays get no cap for the outage. Their pay waits for spare cap, and is lost only if they leave first.
