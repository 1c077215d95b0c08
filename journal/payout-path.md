# A payout that waits for no executor

With 31 validators and 7 witnesses, [Driftway's payouts](where-the-time-goes.md) took 2.93 and 2.58 s at 99%, on validators that were half idle. The target is 2.5 s at five times the load, and the floor 1.7 s.

## The measure

    TOLLGATE_STORY=killed,slow cargo test --release -p tollgate-validator --test simulation payout_stages -- --ignored --nocapture

It runs 31 real validators and 7 witnesses in three regions on virtual time. 217 relays send and repeat their claims as real ones do, and one in a hundred is up to 0.99 s late. Every timely claim is checked to be in its epoch.
A block takes 90 ms to execute, and 200 ms at each of two slow members. **Bytes and answers take no time, and the settling block costs no more than another,** so a real network is slower.
With the old rules it gave 2.3 to 3.0 s with a leader killed, and 2.2 to 2.4 s with ten cut off, which is near what the cluster measured.

## What the grace waited for

We suspected its wait for slow members, and views that time out on dead leaders. The first was right, for another reason than we thought. The second was wrong: in the cluster's timelines a dead leader costs one trip, 0.14 s, and no timeout.

1. **The slowest executor set everybody's cutoff.** A validator dated the end from when it had *executed* the first block past it, and believed its clock for only 0.4 s beyond that block's time. Finality alone takes 0.4 s.
   In the cluster the slowest executed that block at 1.13 s, which makes its cutoff 1.55 s, and all waited for it. The end is now dated from the block's notarization, and the grace begins when the block is final.
2. **One straggler cost two views.** A signature could only name a block that already held its signer's last claims. From version 4 it names their batches, and the settling block may carry those.
   [We had rejected this](quorum-grace.md), since a signature would have to name everyone's batches. It need not: each already demands the signatures of all the members that it can hear.
3. **The signatures just missed a leader,** and the next came 0.17 s later, and 0.14 s more for each dead one. A leader now waits for them.
4. **A dead leader made a crowd out of one straggler.** Claims from before the end, which its stall had left for the grace, counted in the quartiles. That stretched the fence to 1 s, so a claim at 0.97 s moved a cutoff to 1.95 s.
   We had not suspected this, and found it only when two ends in five stayed slow. Such claims no longer count.
5. **A member that was catching up** was heard and signed nothing, which put all on the slower path. It is now left out. We reasoned this, and did not measure it.

A slow executor's late cutoff had also, by accident, covered the claims that waited for its ledger's lock. Without that, a test lost a claim from 0.98 s. Claims now count from before that wait, at every validator.

## Witnesses

A head is now certified as soon as its block is final, so witnesses cosign during execution. Only a settling block's head depends on execution, for the epoch's root. Its first head has the right epoch, which is all that a declared loss reads, and the root before.
So it tells a fork as well as the previous block's head does. The whole head follows after execution.

**The target of 0.1 s is missed.** A certificate comes 0.38 s after finality, against 0.20 s without witnesses (arithmetic). That 0.38 s stays until execution takes 0.27 s, so they add under 0.1 s only to a block that takes over 0.17 s.

| Not built | Gain, by count of trips | Why not |
| --- | --- | --- |
| Sign the head with the vote that makes the block final | 0.1 s | A witness could then be ahead of every validator after a power cut, which halts the log until all members are back. |
| Witnesses combine the head's parts | 0.06 s | They then wait for 21 validators and not for the nearest 11, which takes back part of the trip. |
| Gather the payouts' certificate beside the cosignatures, and hold it back | 0.1 s | **Unsafe.** One lying validator would combine the parts and show the certificate, and a restore could then change a settled epoch. |
| The same with encrypted parts, each key shared 5 of 7 among the witnesses, who release their shares with the cosignature | 0.1 s | Sound, as far as we can see, and the next to build. It needs two new messages. |
| Drop the [pledge](amnesia-guard.md) from finality | 0.08 s | A restored validator could contradict a vote. |
| Prepare the waiting relays' proofs | About 0.01 s (a guess of 8 µs for each of 9,500, on 8 cores) | The certificate is in every answer, so the writing cannot be prepared. In the cluster the answers took about 0.1 s beyond the trip, and we do not know on which side. |

## What each change gains

Ten validators are cut off. Each row is six ends of one seed, with one change taken out of a build that had 1 to 3 and an earlier form of the early heads. The changes overlap, so the gains do not add up.

| ms after the end | Proposed, mean | 99% paid, mean | Its worst | The change's gain |
| --- | ---: | ---: | ---: | ---: |
| All four | 1,130 | 2,016 | 2,072 | |
| Signatures name no batches | 1,337 | 2,242 | 2,427 | 226 |
| Leaders do not wait | 1,229 | 2,130 | 2,232 | 114 |
| The end is dated from execution | 1,200 | 2,101 | 2,157 | 85 |
| Heads follow execution | 1,104 | 2,048 | 2,077 | 32, and 60 from finality to the certificate |
| None of them | 1,368 | 2,313 | 2,438 | 297 |

With a leader killed and two slow members the same rows were lost in the noise of cause 4: 1.8 to 3.1 s with all four, and 2.3 to 3.0 s with none.

With everything, that story's five ends had their certificate at 1.81, 1.60, 1.69, 2.24 and 1.87 s, and 99% paid at 1.94, 2.02, 1.81, **4.16** and 2.00 s. We did not trace the fourth. Its last relays had probably asked two members whose executors were seconds behind.
Cause 4 was not measured by itself. Just before it was mended, the settling block was proposed at about 1.9 s in two ends of five. Since then the latest was at 1.54 s. The final build was not run with ten cut off.

**A claim is saved hardly sooner:** in 1.05 s and not 1.07 with ten cut off, and in 0.88 s and not 1.02 with a leader killed. It gains only the time of its block's execution, and no trip. Four trips make a block final, three cosign it, and one certifies it.

## What failed

**A leader's wait harms a log that is in trouble.** At first it was a fixed third of a second, from 0.1 s before the cutoff. Three fault tests then failed:

| Test | Cause | Now |
| --- | --- | --- |
| Syncs of 250 ms: 15.4 s, over 15 | Blocks came over 5 s apart, which is an outage. An earlier wait had only moved the moment at which the disks slowed. The leader then missed the signatures by 0.2 s. | A leader with no batch waits for them however late they are. It takes 10.5 s, but meets no outage, so that case is not shown to be mended. |
| A disclosure overtakes replays | On a fast network the wait began four views too early, and put both in one block | It begins one measured step before the cutoff |
| 50 messages a second: 31 s, over 30 | Probably that the wait tipped a gap over 5 s | No wait if the view's timeout has no room, or timeouts have doubled. It takes 19 s. |

That last test is near collapse, and chaotic. At 15 to 23 ms a message it now takes 5, 6, 9, 10, 17, 19, 32, 39 and 51 s. An earlier build whose leaders never waited took 5, 7, 7, 9, 17, 27, 23, 17 and 25 s. **So below 50 messages a second the wait may still do harm.**

## What is left

- **With ten cut off, every member is in every quorum.** One that executes more slowly than blocks come then delays each certificate. At 440 ms a block its lag stopped the log for want of cosignatures.
- A validator that has late claims from over its share of 5% of the roster still waits for them to be executed, which costs all about 0.5 s. One dead validator's relays are 3.2%, so two dead or very slow ones pass that. In a network of under 620 relays, one late claim does.
- Ten that go in an epoch's last 8 s still cost 1.25 s, for relays to find a live one.
