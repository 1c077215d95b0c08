# Claims in another's name, colluders alone, and views that were lost

This follows [the end of an epoch](end-of-an-epoch.md), and restores two tests that [a check](promise-check.md#fault-tests-that-were-changed) found weakened.
Every run is one run, on virtual machines: four validators of 4 cores and a generator of 8.

## Forged and replayed claims

A relay's claims are waited for only within its quota. A validator took a sender's name on trust until the batch was checked, and claims carry no nonce.
So a stranger could fill a relay's quota with forgeries, and a lying validator with replays. The relay's own claims then went to the penalised queue.

| Option | Verdict |
| --- | --- |
| Check every sender's signature on arrival | Simplest, but it costs 40,000 single checks and their copies at every epoch's end. Not built. |
| **Check it when that would keep the sender out of the penalised queue** | Chosen. What is proven has a quota of its own, and an honest epoch's end needs almost no such checks. |
| A nonce or an epoch in claims | Changes the encoding, and leaves replays within the epoch. Not built. |
| Send claims that change nothing to the penalised queue | Built, and wrong: see below. |
| **Give them one place in the staked queue, and no quota** | Chosen. They also no longer count towards the fence, where a liar could have timed them. |

We had assumed that an honest relay sends such stale claims only after a lost answer. But a prober's report saves the probe's receipt, and a small relay may have no others.
In `surge`, 33 payouts then read an epoch late. With the place in the staked queue there were none, and the validators logged about 1,700 stale submissions in seven graces.
The loser is part of "validator: keep forged and replayed claims out of a relay's quota, and bound what colluders add to a grace".

Left: replays that reach the log still use up a relay's credit. It then pays like any address, at worst with about 0.2 ms of work for each receipt.

## Colluders alone

Tukey's fence holds off fewer than a quarter of those who claim. In a quiet epoch a tenth of the roster can be all of them.

| Rule | By arithmetic |
| --- | --- |
| Count a tenth of the roster as having claimed at the start | Colluders still reach 9.75 s. |
| Count three tenths | They reach nothing, but an honest crowd of under 10% of the roster a second is cut off. |
| Each relay that claims buys time | Colluders spend what the honest bought: 15 s beside an honest fifth. |
| **Only the last tenth to claim buys time, counted from the relay before them** | 5 s past the last honest relay. A crowd needs 2% of the roster a second, about what it needed before the fence. |

The old test passes with its own attacks and bounds. The test of congestion had no roster, and now has one of 20.

## Sockets

Sparing every connection that was used in the last 5 s turned away a crowd that came at once. [It had measured no better](forty-thousand.md#sockets) than the rule before it, so it is gone,
and the test has 400 nodes on 40 sockets again. We did not repeat the swarm.

## `surge`

The 15 late relays had all been on the lab's connection 0. The task that drove it, the observer and every attacker shared one Tokio runtime. Timed by itself, the attackers' runtime fell up to
6 s behind in a flood, which is longer than a grace. So that was the lab's fault. Attackers now have their own runtime and connections, from the same addresses and with the same load.

| | 99% | Longest | An epoch late | 99% in each attacked epoch |
| --- | --- | --- | --- | --- |
| Before | 4.92 s | 125 s | 15 | |
| Attackers apart; stale claims penalised | 4.27 s | 124 s | 33 | 4.1, 4.3, 3.1 s |
| Stale claims in the staked queue | **5.23 s, a miss** | 5.29 s | 0 | 5.3, 4.5, 4.4 s |
| The same, on a later build | **5.29 s, a miss** | 5.73 s | 0 | 4.5, 5.4, 4.4 s |

Calm epochs take 2.5 to 2.8 s. We do not know why the second row's 99% is lower. In the third row's worst epoch the crowd had been executed by 2.1 s. The validator whose log we read was
behind until 3.3 s with later claims inside the cutoff. The liar's next turn then took 0.7 s, as each of its turns does.

## `driftway`

The whole scenario did not run. When its crowd arrived, the generator of 8 cores fell 15 s behind and ran out of its 31 GiB, at epoch 1.7. Validators had peaked at 2.1 GiB.

So we ran one epoch at full size, with no crowd, churn or ring, and a validator killed a second before the end. **The wait was 8.4 s, against a target of 5 and an aim of 2.** No relay was left out, and validators peaked at 1.5 GiB.
The last new claims were executed at 5.4 s, and the block that settled the epoch ran from 6.5 to 7.5 s. [The earlier 3.7 to 6 s](peak.md) were on one machine of 32 cores, so they do not compare.

## Views that time out for no reason

In the engine's simulation, with no fault at all, about one term in seven lost 1.5 s at its second view. Simplex skips a leader that it has not heard from lately, and each term's simplex starts having heard nobody.
So a validator skipped any leader that was not in its first quorum. When two of four did, the view had a quorum neither for its block nor for skipping, until it timed out.
With timeouts that had grown eightfold, that took 12 s on a network that had healed. It is probably also [the live case](catch-up.md#in-the-lab), which began with a term.

A new simplex is now told which members are voting. 30 terms then pass with no gap of 0.5 s. The other way out was to skip no leaders, which makes a dead one cost 1 s in every round.

## A view of 416 s

Its logs were not kept. We guessed at unbounded backoff, but timeouts stop at 16 s. We starved four real validators, letting each run for 0.1 s in turn, for 150 s:

| Each runs once in | Blocks | Longest view | Five blocks, once it ends |
| --- | --- | --- | --- |
| 2 s | 86 | 3.6 s, of those logged | 0.8 s |
| 4 s | 0 | 38 s | 4.2 s |
| 6 s | 0 | None was logged as over | 3.6 s |

At 6 s the peers' connections hit their 5 s timeout, and new handshakes their 3 s. That is a partition, and one view lasts as long as it does. It is the likely cause, and we left it.
The cap on timeouts has a like effect: in the simulation, with syncs of 4 s on every disk nothing is final for 15 minutes, and the log resumes within 5 s of their recovery. With 2 s it crawls on.

## 2.6 GiB in `bad-night`

It was most likely [the lab's own memory](bugs/bug-n139-labs-memory-as-a-validators.md). At a quarter of its size, with every fault, validators peaked at 0.22 GiB (on a busy machine, so the run was void). We suspected that a garbled length was
being allocated, but 140 starts from garbled disks all stayed under 0.17 GiB.
