# Testing five times Driftway without 55 machines

`fivefold.toml` takes about 55 machines for an hour, and its last run paid relays after 35 s. Nobody can try a design a day at that price.
Three things had also never been in any large run: witnesses at a distance, a network older than an hour, and enough hours to see memory level.
So the lab has two cheap tests, `pace` and `solo`. [The format](../docs/spec/scenarios.md#pace-and-ending) defines the first's measures. [`ending`](ending-rig.md) has since replaced the second.

## Baseline

Each figure is from one run of a release build, on 5 cores of a 32-core Xeon whose load average was about 100. Files were in memory, so no sync
cost anything. Compare them only with runs made alternately on one machine.

| `pace` | 0.25 times Driftway, worst of 36 epochs | 1 time | 5 times |
| --- | ---: | ---: | ---: |
| Receipts a second at the peak | 21,000 | 88,000 | 426,000 |
| The ledger's thread at the peak | 0.15 | 0.20 | **1.27** |
| Of that, looking for idle channels | 0.07 | 0.11 | **0.73** |
| Over the epoch | 0.02 | 0.06 | 0.32 |
| Settled after, with 1 s of grace | 1.16 s | 1.07 s | **2.67 s** |
| The settling block | 155 ms | 68 ms | 337 ms |
| A receipt, with closes and lookups, in mid-epoch | 1.8 µs | 2.5 | 3.4 |
| A payment; a withdrawal; a probe; a read | 7.2; 5.7; 4.4; 1.5 µs | 9.7; 8.6; 6.5; 2.4 | 10.3; 9.1; 7.4; 3.2 |
| Memory | 0.63 GiB | 0.90 | 4.2 |
| The run took | 8 min | | 8 min |

The middle column used an earlier trace, of 8,000 relays. At five times the ledger alone does not keep up, and over half of its peak is `idle_lookups`.

Memory in the six hours was 0.352, 0.536, 0.590, 0.595, 0.601 and 0.609 GiB. That is **14% from the second hour to the sixth**, and 3% from the third.
The count of channels in memory rose for the first 13 epochs, so most of the 14% is the test's start. Six hours at Driftway's size were not run.

| `solo`, with 31 validators and 7 witnesses 200 ms apart | `--multiple 1`, on 2 cores | `--multiple 0.25 --surge 12 --seconds 20 --after-s 40`, on 1 core |
| --- | ---: | ---: |
| Receipts; and a second at the peak | 2.5 million; 85,000 | 3.3 million; 256,000 |
| Payout wait | **3.2 s** | 26.8 s |
| A claim's wait at this validator, 99% | 2.8 s | 2.3 s |
| Lag; backlog | 1.1 s; 1.5 s | 1.2 s; 34 s |
| Recovery | None needed | 27 s |
| The validator's CPU for each receipt | 22 µs | 15 µs |
| Its cores at the peak; its memory | 1.3; 1.3 GiB | 0.96; 0.7 GiB |
| The stand-in's cores; the witness's | 1.7; 0.04 | 1.8; 0.05 |
| Claims lost or counted twice | None | None |
| The run took | 4.5 min | 3 min |

`solo` has not been run at five times, which needs 8 cores for the validator alone. Nor has it been checked against a run of 31 real validators.
Driftway's cluster paid in 2.2 s, without witnesses. Calibrate it at the next such run.

## The stand-in

Only the chosen option was built. The others' costs are reasoned.

| Option | Verdict |
| --- | --- |
| 31 real validators on one machine | 31 ledgers of 4 GiB, and every signature checked 21 times |
| A committee of one | No dissemination, votes or threshold signatures, and every request at one port |
| A puppet that writes consensus messages by hand | It would copy the protocol, and break whenever that changed. |
| 30 real engines that share a second ledger | That ledger would be as slow as the one under test, and hide any gain. |
| **30 real engines with no ledger, which repeat what the real validator says** | Chosen. It takes under 2 cores at both loads. |

Repeating makes the peers exactly as fast as the validator under test. So a slow validator slows the log, as it would among equals, and a faster one needs
no change to the stand-in. The same trick serves the witness: it hears the real validator's offer in 31 names, and 6 more keys cosign when it does.
Had those cosigned at once, they would have made a quorum without it.

A part of a threshold signature names its statement only by digest, and the statement itself is sent only after 500 ms without an answer.
So the engine now shows its interceptor each statement that it begins to sign. That is the only change outside the lab.

The largest omission is notes. Valid ones need the mint, and the stand-in would make 21 parts for each. At five times Driftway that leaves out about one core of BLS.

## The rest of the design

- **A trace holds counts, not transactions.** Signed transactions cannot be multiplied, and counts fit in 30 KB. The default is epoch 0 of `fivefold.toml --scale 0.01`
  with 4 validators and 4 witnesses. Its 291,082 receipts are exactly those that the run said were claimed. We stopped that run after the epoch was paid, before its checker.
  It has no crowd of newcomers, and it has 40% fewer closes than openings, so long runs may abandon more channels than life does.
- **Costs come from blocks of one kind.** The ledger may not read a clock, and timers inside it would be product code. One block in 16 is split, and an empty block's time is taken off.
- **Age is real.** The ledger runs 8 empty epochs, so its own sweep finds the idle channels. `solo` hands that state over as a restart does, dated a day ahead,
  and puts the clocks on once the log runs. A gap of 5 s would count as an outage, and double the grace.
- **Buyers are a fixed set of purses,** one for each 10 users. So `pace` did not show the growth of new purses. It has them [now](archive.md).

## What we guessed wrong

- That a trace of blocks would do. Its last claims came 1.07 s after the end, and a validator that was sent them then was clear only after 1.86 s.
  Recorded as batches are sealed, they end after 0.25 s.
- That a restart's era appoints its witnesses. Leaders must name them, and until they had, nothing was certified. With 31 validators the log was then ready 7 s late.
- That `flood` measured witnesses. They had no distance there or in the live form. Both now put them as far away as validators.
