# What held one validator below five times Driftway

## The problem

[`solo`](settlement-on-one-machine.md) had never had a valid run at five times. Its first paid after **7.4 s**, with 2 of the validator's 8 cores idle.
So cores were not what it lacked. We read a profile in slices of 0.1 s, beside the log of the grace's blocks, and found two limits.

1. **Blocks were full.** The last 4.5 s weigh 63 MB each. Validators that are 200 ms apart made 3.8 blocks a second, of 16 MiB, which is 64 MB.
   Blocks were still full 2 s after the end.
2. **The executor took 0.3 s for a full block,** so it too was at its limit. About 0.07 s of that came after the ledger had finished.

Every figure here is a run on a 32-core EPYC guest. The validator had 8 cores to itself, but the others were busy (load average 100 to 270), and all share
one cache and memory. Files were in memory, so no sync cost anything. The replay is 30 s at five times, and 60 s at six.

## The roofline

| Resource | Measured here | Floor at five times' peak | Now |
| --- | --- | --- | --- |
| A cache miss that the next waits for | 543 ns; 318 with huge pages | | |
| A miss among others that overlap | 54 ns; 21 with huge pages | 5 for each receipt: 0.27 µs | 0.8 to 1.0 µs, lookups and the outcomes' tree included |
| Ed25519 | 3.5 µs in large batches (earlier study) | 1.7 cores | 2.5 cores, with decoding and hashing |
| Blocks | One in 0.24 s | 63 MB a second | Room for 140 |

So a miss that is not overlapped costs ten times its floor, and that is what the ledger's changes attack.

## What changed, and what each part gains

An optimised build took 4 to 12 minutes and a run 2, so **most parts were not run by themselves.** Their gains are read from the stage that only they touch.

| Change | Gain |
| --- | --- |
| **Blocks of 32 MiB** from version 4. A witness gives back 128 MiB at once if a block needs that, so three full blocks still fit. | Not run alone. The log has room for 140 MB a second, against 64. Blocks at the peak now have 10 to 27 MB. |
| **Less after the ledger:** the pool's index of transactions is tidied, and acknowledgements are remembered, on other threads. Claimants' stakes are looked up in parallel. | From about 70 ms (a profile) to 11 to 15 ms (timed), for 13 MB |
| **No copy of a block's transactions, and one parallel search for all that they name** | Preparing and applying 13 MB: from about 230 ms (a profile) to 150 to 173 ms (timed). That includes the next two rows. |
| **Openings, closes, withdrawals and reads are prefetched,** 64 transactions at a time. A full shard of an index is rebuilt in short loops too. | In `pace`, a payment from 18.5 to 10.6 µs, and a withdrawal from 18.6 to 10.6. The longest ordinary block from 0.39 to 0.23 s. |
| **A run's file is opened once for 32 pages,** and a Bloom filter of 64 bits spares most of a page's records a search. | A read from 12.2 to 7.9 µs, with its share of the row above |
| **The sweep's accounts are not looked up in a grace,** where no sweep runs. | None seen. We had blamed them for the settling block's lookups, which were reads. |
| **A small batch, or word of which are held, waits up to 50 ms for the next broadcast** (`net/coalescing.rs`). An epoch's last claims never wait. | Writes to peers, as TCP segments a second: from 2,415 and 2,566 to 1,861, 1,880 and 2,006. The wait that it adds was not measured apart. |
| **A batch remembers that a quorum holds it.** | That test was 0.11 of a core in a grace. Not measured afterwards. |
| **The draw runs at the checks' priority.** It took every core for a second, just as payouts were served. | Not measured alone |
| **The stand-in's peers send each other no certificates or parts.** This changes the rig, and not the validator. | It was over 0.5 s late in 2 of 4 runs before, and in 1 of 7 after. |

## Results

| Validator | Load | Paid after, 99% | Backlog | Settling block | Cores at the peak | GiB |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| Before | 5 times | 7.4; 7.0 (void) | 3.9; 5.1 | 0.81; 0.51 | 5.6; 6.0 | 4.5 |
| All but the last two changes | 5 times | 4.0 (void) | 3.6 | 0.30 | 6.1 | 4.4 |
| The same, with huge pages | 5 times | 2.65 | 2.6 | 0.23 | 5.7 | 4.5 |
| After | 5 times | **2.75** | 1.9 | 0.23 | 6.0 | 4.5 |
| After, with huge pages | 5 times | 2.61 | 1.9 | 0.24 | 6.0 | 4.5 |
| After, with huge pages | 6 times | 3.16 | 2.1 | 0.31 | 6.2 | 5.4 |
| After | 7.5 times the traffic, on five times the state | 4.7 (void) | 4.0 | 0.22 | 6.6 | 4.6 |
| After, and with the grace that waits for no executor | 5 times | 2.91 | 2.7 | 0.32 | 6.0 | 4.4 |
| The same | 6 times | **3.63; 3.98** | 2.8; 2.9 | 0.33; 0.31 | 6.5; 6.9 | 5.3 |

The old build ran twice, and not in turns with the new. A run is void if the stand-in was over 0.5 s late. No claim was lost or counted twice in any. **No multiple that we ran met 2.5 s.** Five times is carried.
Six is carried with the executor 70 to 100% occupied at the peak, and 7.5 is not. Runs of one build differ by 0.35 s, so the last two rows do not show that the new grace is slower.

`pace` was run once before and once after, at different sizes. It now runs the ledger on a pool that persists, as a validator does, and that is part of its gain.

| | Before, 5 times | After, 6 times | Target |
| --- | ---: | ---: | ---: |
| Busy at the peak | 0.58 | **0.55**, or 0.46 at five times by proportion | 0.5 |
| Of that, lookups | 0.16 | 0.10 | |
| The settling block, s | 0.36 | **0.27** | 0.15 |

About 0.11 s of the settling block's 0.23 at five times opens 190,000 accounts, one after another, since the lab's relays have none before their first pay.
The rest is 0.04 for the rows, 0.04 for their tree, and 0.04 after those. Nothing more of it is computed ahead.

A validator sends 3,100 messages a second at five times: 1,400 of batches and of which it holds, 940 of signatures' parts, and 730 of consensus.

## Options that were not taken

- **Huge pages** (`_RJEM_MALLOC_CONF=thp:always`). They saved 4% of the CPU and 16% of a block's execution in one pair of runs, and no memory was lost. jemalloc takes
  that setting only at its start, and one program is also the relay, which must stay under 20 MiB. The validator would have to execute itself again.
- **Blocks of 48 MiB.** The executor binds before 32 MiB does.
- **One batch for all queues.** A full block could no longer take claims first, and a forgery would spoil everyone's check. Shared writes need no new message.
- **Fewer messages from pacing the word of held batches.** Every claim waits for that word.

## What we guessed wrong

- That the settling block was the worst gap. It was 0.8 s of the 7.4.
- That small batches made checks dear. Peers' batches were already checked in groups, and at the peak a batch has 60 to 180 KB.
- That more cores would cure the stand-in's lateness. They were busy ones, and a task that loses its core holds up the rest.

## Leads

1. **Partition execution by relay.** One thread applies 0.6 to 1 million receipts a second here, and `pace` shows the same. It is what stops 7.5 times.
2. **The grace at six times.** In the one run that logged it, the validator's first word came at 2.2 s, with a cutoff of 1.0. We think that its own last claims were
   admitted over 0.5 s late, and so looked like a crowd. Admission takes the ledger's lock twice, and each may wait for a block. The stand-in may also send them late.
3. **Memory is unchanged:** 8.7 GiB in the sixth hour at five times, and 7% of growth. [The archive's entry](archive.md#what-is-left) has two designs, worth 1.5 GiB together.
4. **Witnesses' copies** read each batch back from disk, hash it again and copy it three times, once to name a part and again to serve it.
5. **The inbox is one task,** which hashes each batch, hashes its transactions and decodes them to weigh it. It was about half busy in the last claims' burst at six times.
6. The mint's requests and answers could share writes too, by `Mux::send_within`.

## The flood, against the release

    tollgate-lab flood --channels 2000000 --relays 40000 --validators 4 --witnesses 4 --witness-rtt-ms 200 --out DIR

The builds ran in turns on 32 EPYC cores. No run broke a promise. Other tenants delayed the new build's third round, and the old one's second.

| Thousand receipts saved a second | Three runs | Median |
| --- | --- | ---: |
| a99c1319, with no witnesses | 203, 188, 224 | 203 |
| eef442fd, with none | 245, 248, 141 | 245 |
| eef442fd, with 4 that are 200 ms away | 163, 210, 144 | **163** |

**The target is missed:** with witnesses it should match the first row, and reaches 0.80 of it. [A profile](cost-of-a-newcomer.md#the-flood-with-witnesses) later showed that the lab had starved its witnesses.
