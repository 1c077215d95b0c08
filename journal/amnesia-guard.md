# The amnesia guard: never vote twice, and never halt for a power cut

## The problem

Simplex writes each vote to a journal before sending it, and trusts that journal. In the trial before we
began, a validator restarted from a copy a few seconds old signed a second block for the same view. No
disk can tell that it is an old copy.

The two easy rules both fail. "Always sit out the rest of the era" halts the network for good when
everyone restarts. "Trust the disk unless it is empty" is the bug.

## Options

| | Verdict |
| --- | --- |
| A counter outside the data folder | Snapshots of a machine roll that back too. |
| Count restarts, and have peers remember the count | Misses a copy taken while the validator ran, which is the usual kind. |
| Ask peers for their view, and keep silent past the highest | One liar names a huge view, and the validator never votes again. |
| Throw away the share and wait for a new one | Two eras as a faulty validator after every restart, and the same halt. |
| Put a fresh random number in the log | Chosen, with a fallback for when the log is still. |

A block that holds a number drawn after the start was proposed after the start. Once it is final, every
view that the old life can have voted in is over. That needs no disk, clock or honest peer, and it gives
the validator something else for free: having executed that block, it has everything that was final when
it went down, so it may answer reads.

The fallback is for when the log cannot move without this validator. Peers keep each other's last 32
votes, and show them to whoever greets. If the journal has them all, it is believed. Votes are signed, so
a liar can hide one but cannot invent one.

On a loaded machine, from starting the process to voting and answering, three times each: 1.1-1.4 s after
`kill -9`, 0.9-1.6 s with an empty disk, 2.2-2.7 s after all four were killed.

## What the simulation corrected

With the guard removed, 169 of the first 300 storms fail. With its first version, a few in a thousand did,
in three ways.

1. **It forgot that it had forgotten** (seed 352). A validator was shown its lost votes, lost power, and
   next time the one witness was away. The proof is now saved.
2. **Putting lost votes back in the journal broke simplex** (seeds 317, 541, 545, 1714, 1742). A vote to
   finalize, without the certificate that led to it, is a state that simplex holds impossible, and it
   panics. The lost votes now go to the signer, which refuses to sign against them. That is less clever,
   and leans on none of simplex's insides.
3. **Nobody remembered** (302, 1556, 1646, 1996, and 262 with real validators). The lost vote had reached
   only peers who were away, or who lost power before saving it. Saving four times a second instead of
   once was not enough. Every case was a leader proposing a second block. So a validator that
   was not greeted now only votes to skip, up to one view past the furthest that any peer reports. A
   liar's report is believed for eight views at most. It costs a power cut two skipped views.

## The gap that we first called unfixable

Take two runs among four validators. In the first, X votes to finalize a view, the vote reaches only A, X's
disk is rolled back, and A is cut off. In the second, X crashes just before voting, and A is dead. X, B and
C see exactly the same. In the second, X must vote to skip that view, or the log halts with only one fault.
So it does in the first, and contradicts itself.

The argument is right about what X can do *afterwards*. It assumes that the first run is allowed to happen.

| Option | Verdict |
| --- | --- |
| Wait for every member before skipping a doubtful view | Halts after a power cut that one member never wakes from. With a time limit, it only moves the gap. |
| Have everyone complete the block's notarization instead of skipping | Needs votes that simplex will not cast, and a block that the power cut may have taken. |
| Have peers sync their copy of each vote before it counts | A round trip and a sync more for every vote. |
| **Pledge: hold a vote to finalize until a quorum has one in its journals** | Chosen. One trip more and no sync, since the peers' own votes are the record. |

A vote that is held back could not have counted yet, so nothing is lost but the trip. Once it is out, every quorum that X can
reach has a member who voted to finalize that view too, and X does not skip up to there. It does not need to: that member has the
certificate which takes everyone past it.

| Proposal to certificate, 1 KiB blocks, one run each | Without | With |
| --- | --- | --- |
| Seven validators, 140 ms | 310 ms | 379 ms |
| Four, loopback | 14 ms | 14 ms |

Blocks a second did not change (6.3 and 38). No storm in 4,000 had ever dealt this case, so `ambushes.rs` aims at it: from the moment of
its backup the victim's votes reach only members who then die. Of 100 seeds, 68 fail without the pledge, and 55 with it but
without the limit on skipping. With both, see [simulation.md](simulation.md#results).

Three things went differently from our first sketch:

- **The signer cannot be what refuses to skip.** Simplex journals only its first attempt at that vote. Refused once and allowed later, it
  would have gone out unjournalled, and the next clean restart would have looked like a lost disk. It is dropped at the wire.
- **The old limit on voting for blocks was not sound either.** It believed the furthest peer for only eight views beyond the second
  furthest, who may simply be behind. Both limits now come from the quorum that claims least, and loosen as more peers answer.
- A report could leave before its sender had read its own journal, and claim view 0.

## Two faults that new timeouts uncovered

Both were older than the timeouts, which only moved the moment at which a test's fault struck.

**Three old disks beside a current one contradicted their votes.** They took its snapshot and its finalization of view 9, and it told them that it had voted in view 10.
But one member's word counted for only 8 views past the quorum's, and the quorum's journals were ten terms old, which reads as view 0. So they voted for a second block in view 10.
The test had passed only when the log stopped early in a term, or before that view's block. We first took this for the limit beyond `f` lost disks, but here they had been told.
The 8 views now also count from the last finalization, which proves as much as a quorum's word. Believing one member without any bound would let a liar halt the log.

**A power cut at a term's end halted the log while one member was dead.** Blocks and finalizations are in separate files. A validator kept the term's last block and lost its finalization, so it went on to the next term,
and could not show the others why. They needed its vote in the old term, and it needed theirs in the new. Aimed at that moment, 1 of 120 random power cuts did this.
It now stays in the term until it has the finalization, from its journal, a peer or a new vote. It does not acknowledge that block meanwhile, or the marshal would close the term. `torn_writes.rs` deals the case.

## The engine's limits

- **Beyond `f` faults, confirmation by peers can be wrong.** A rolled-back validator can contradict itself if `f` others who pledged with it also lie or have lost that pledge, and the rest who did are away.
  It cannot tell that from a power cut in which those members died.
- **The engine alone cannot tell a restored quorum from a power cut.** That takes witnesses, relays or probers.
- **Old identity keys keep some value.** A quorum of a past committee's identity keys, with the public dealings of that time, yields that era's keys, which can mislead a node that has been off since. A validator that leaves should move its money and destroy its key.
- With 4 validators, one dead and another's disk lost, the log waits for the dead one.
- A member that missed a dealing has public shares until the next era. With `f` liars that is still one short of a quorum.
- If a quorum's clocks are all ahead, the log's time goes with them, and then runs a tenth slow until the true time has caught up: 10 hours for each hour. If they were over a day ahead, it ticks on from there for good. A restarted network's log goes on from the old one's time in the same way.
- Equivocation is detected, and its author is banned for 10 s, but never slashed. So no old disk can cost an honest validator its stake.
- Unauthenticated callers can keep one of the engine's 3 threads busy. A flood that fills the link is a matter for a firewall.
- A new or wiped validator needs the address of one current validator in its network file.

## What remains

While liars and lost disks are together at most `f`, no honest validator contradicts a vote. Past that, one can: the other pledgers
who answer must all lie or have forgotten too. That run and a power cut with a dead member really do look the same, and a fork
needs just those `f + 1` faults. So **the pledge does not raise the number of faults that the log survives.** What it buys is
that a contradiction now proves more than bad luck, and that an honest validator is never shunned for one. We thought that worth
70 ms, narrowly.

No stake is at risk in any case. The ledger slashes one thing, a seat's two secrets that are not on one chain, and has no way to
slash a validator.
