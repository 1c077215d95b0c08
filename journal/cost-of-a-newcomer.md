# Why a crowd's first byte took 85 s

## The problem

In [Driftway whole](where-the-time-goes.md#driftway-whole-with-witnesses), newcomers came at 4,167 a second and were served at 3,000. `crowd` alone served them all on the same hosts.

## What that run's timelines show

| | Before the crowd | In it |
| --- | ---: | ---: |
| The median validator: computing; in the kernel; idle, % of 8 cores | 13; 11; 60 | 65; 17; 12 |
| Blocks a second | 6.7 | 3.8 |
| First bytes a second, in each 10 s | | 2,816 to 3,267 |

- **Validators lacked cores.** A newcomer cost each about 1.5 ms, and the cores that were free allow 1.2 ms at nine tenths busy. The rate was flat from the first 10 s, so nothing collapsed: the 85 s are a queue of 140,000, served in random order.
- **Whoever was not turned away took 3.5 s,** and whoever was turned away once took 5.2. So the target needs a mint that turns under 5% away.
- **`crowd` is kinder than the scenario.** Its gift of 1 GiB buys one note at first, and the full form's larger gift bought two. Only one is spent before the first byte. Its directory also has 256 relays, and not 40,000.
- Three validators were 2.5 s behind at the median, and up to 9 s. Their traffic fell to a third of the others', so relays did leave them.

## A newcomer's work, at each of 31 validators

This is a model. The BLS figures are [one Xeon core's](where-the-time-goes.md#what-a-note-costs), and the rest are estimates from reading the code.

| Work, in µs | Before | Now | The least |
| --- | ---: | ---: | ---: |
| Signing and combining her notes | 2 × 220 | 220 | 177, with exactly a quorum |
| The same again, for copies of her withdrawal | Up to 190 | Under 50 | 0 |
| Checking the note that she spends | 240 | 240 | 163, if exactly a quorum does |
| Ed25519, the ledger, and her share of requests | 250 | 250 | 150 |
| Dealing her relays: 11 members, or all 31 if one is 0.5 s late | 120 to 330 | 100 | 70 |
| The sum | 1,050 to 1,450 | **About 850** | 560 |

So we expect 1.5 times the roofline of this design, and room for about 5,000 a second on those hosts. Only a run on them can confirm it.

## The changes, and what each gains

The rig is the full form with `--hosts` on loopback, built at opt-level 1 with a switch for each change. Five validators had half a core each, and two had a third. It had 10,000 founders, 400 relays and no witnesses.
Newcomers came for 30 s. The rate and the counts are of the last 20 s, and the run ended 7 s later.

| Offered: 180 a second | Served a second | First byte: half; 95%, in s | Notes signed for each | Withdrawals sent for each |
| --- | ---: | --- | ---: | ---: |
| Before (three runs, in turns with the next row) | 76, 111, 88 | 13.9, 6.4, 14.5; 23 to 45% had none | 2.71, 2.35, 2.47 | 12.9, 7.8, 11.2 |
| **All four changes** | **179, 183, 177** | 3.1, 2.4, 2.3; **4.8, 3.4, 3.6** | 1.08, 1.06, 1.08 | 1.5, 1.0, 1.1 |
| Only the first (one run each from here on) | 183 | 2.9; 4.7 | 1.18 | 1.5 |
| Only the second | 103 | 9.9; 34% had none | 2.33 | 9.4 |
| Only the third | 99 | 6.2; 28% had none | 2.63 | 9.0 |
| All four, with 360 offered | 187 | 9.0; 39% had none | 1.15 | 9.9 |

1. **A gift buys one largest note for each lane,** and the rest of the stock follows within 3 hours or when it is needed. That is nearly the whole gain. It changes nothing for a gift under 1.5 GiB, which already bought one note or smaller ones.
   The second note is put off and not saved, and a heavy user's next withdrawal comes 256 MiB sooner.
2. **A copy of a withdrawal that has run waits** for as long as the mint's last round took, and 1 s at most. The first validator's answer then usually ends it. By itself it is within the spread of the first row, though its count of notes is the lowest of those with two.
   If that validator has died, its user waits up to 1 s more.
3. **The mint's window shrinks only when every round of the last 0.5 s was slow.** One round that waited for a slow member used to take 30% off it. In the real run the best validators were a fifth idle while most newcomers were turned away.
   The rig's validators were never idle, and **it shows no gain** beyond the spread of the first row.
4. **A late deal asks two more members for each missing signature,** and not all the rest, and its messages share writes. Among 10 members with one silent, 5 are asked and not 9 (simulated).
   Among 31 it should save most of 1,900 writes a second at each validator (arithmetic). **Among 7 a deal asks only two peers, so the rig cannot show either,** and we did not run it alone.

Goodput at twice the load was 187, and the most that we saw otherwise was 183. We did not look for a higher peak between the two loads. An earlier pair of runs, at 250 a second on cores that others also used, served 38 before and 88 after.

The rig overstates the gain. The old rates are goodput in overload, and we did not measure the old peak. Its fixed costs are a larger share than on 8 cores, and each of its validators reads a seventh of the requests that are turned away, and not a 31st.

## What we guessed wrong

- **That a slow log held the window down.** We replayed the real run's block times through that rule, with 0.35 to 0.7 s for a batch to be named. It kept the window of most validators over 48,000 notes, where they needed 18,000.
- **That turning newcomers away took the cores.** Among 31 it comes to about 0.15 of a core (arithmetic).
- That the rig could give each validator a whole core. A newcomer costs the generator over 10 times what she costs a validator.

## Leads

- A sealed refusal counts as `answered` in a validator's metrics, and `mint_behind` stays at zero. So neither we nor an operator could see how many were turned away.
- A validator sends callers elsewhere only when it is 36 blocks behind, and the three slow ones stayed under that. Each of their relays left after one user had waited, which is about 1% of the crowd.
  They could refuse sealed requests as soon as a quorum's batches show it to be 2 s ahead.
- A deal hashes 256 places for each ring, and allocates for each.

## The flood with witnesses

[It saved 0.67 of what it did with none.](full-blocks.md#the-flood-against-the-release) In a profile, signatures were checked in 5.3 s with witnesses and in 5.4 s without. But the witnesses fetched almost nothing until then.

**That wait was the lab's fault.** `flood` ran its witnesses on the Tokio runtime of all its relays, where each of their steps queued behind thousands of tasks. The full form and `crowd` already gave them their own, and now `flood` does.

    tollgate-lab flood --channels 600000 --relays 12000 --epoch-s 12 --witnesses 4 --witness-rtt-ms 200 --out DIR

| Three rounds, at opt-level 1 | From execution to cosignatures, s: the mean receipt | Thousand receipts saved a second | As a share of the last row |
| --- | --- | --- | --- |
| On the relays' runtime | 0.84, 4.24, 2.36 | 93, 28, 52 | 0.72, 0.49, 0.80 |
| **On their own** | **0.26, 0.16, 0.22** | 112, 53, 48 | 0.86, 0.95, 0.75 |
| No witnesses | | 129, 56, 65 | |

The first round had 12 quiet cores. The others had 8 that compilers shared, at a load average over 300, so trust their waits more than their rates. No run broke a promise.

What is left is the last block's wait for its cosignatures, which is one or two round trips however long the flood is, and the cores that sealing and four witnesses take from validators on the same machine.
The comparison with a99c1319 needs an optimised build, and was not repeated, so **that target is still not shown to be met.**

## Fewer batches: not kept

We let claims wait 250 ms for company and not 100, except around an epoch's end.

    tollgate-lab crowd --newcomers-per-s 0 --regulars-per-s 250 --seconds 15 --warm-up-s 10 --validators 10 --out DIR

| Three runs each, in turns, on 8 shared cores | A batch's bytes | TCP segments a second, in all | A validator's cores |
| --- | --- | --- | --- |
| 100 ms | 819 (disturbed), 497, 464 | 10,540, 9,517, 9,643 | 0.31, 0.32, 0.27 |
| 250 ms | 531, 560, 530 | 9,605, 9,234, 9,609 | 0.30, 0.30, 0.31 |

A tenth fewer batches saved about 1% of the segments, and no CPU that we could see. Small batches already [leave with the next vote](full-blocks.md#what-changed-and-what-each-part-gains), so the writes follow the blocks: about five broadcasts for each.
And a validator that lags would keep the longer wait into the grace. Among 31 under Driftway's load it would be a quarter fewer batches (arithmetic), which we did not run.
