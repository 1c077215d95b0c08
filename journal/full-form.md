# A world of two million, on one machine

## The problem

Driftway has 2 million users, 40,000 relays and 400 seats. The validators must be real, and so must every signature,
or the cost of settlement would be a guess.

## Choices

**A task for each member**, not a hand-written event queue. 2.5 million sleeping tasks and their channels take about 7 GiB,
and each member reads as a story from top to bottom.

**The real meters, set up for each receipt.** Kept for all 2.8 million channels, the payers alone would have taken some 5 GB by
our estimate. The tab's small account is all that lives between two receipts.

**Hosts derive the network from a phrase.** The alternative was to copy a 300 MB genesis about, and to send commands to
other hosts to kill a validator. Now every host works out the same genesis and the same faults by itself.

**One set of attackers.** The first version had its own, 200 lines of them. They were replaced by the live form's.

## What it found

- Channels are opened twice as fast as we had reckoned: a million an epoch, with successors and probes. That doubled the
  estimate for notes' memory in the documents.
- Validators' memory was not flat, and too much was left for an epoch's end. See `bounded-state.md` and `peak.md`.

## What went wrong in the lab itself

- The ring seemed to gain 79 MB. Payments by users who later took and ran had been counted as the ring's income from
  nowhere. It now shares the live form's definition.
- A "double spend" succeeded once in 22 tries. The attacker had been handed the same relay twice, so it sent one spend
  twice and got the same answer twice, as it should.
- At full size the generator falls 4 s behind for 40 s after each epoch's end, on 8 cores. We blamed the seats all planning at
  once, and the checker's table doubling. Fixing both did not help: the first epoch had 725,000 late wakings after, and
  312,000 before. It is short of processors just when every relay claims and the new epoch's probes open their channels.
