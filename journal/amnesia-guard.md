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

## What cannot be fixed

Take two runs among four validators. In the first, X votes to finalize a view, the vote reaches only A, X's
disk is rolled back, and A is cut off. In the second, X crashes just before voting, and A is dead. X, B and
C see exactly the same. In the second, X must vote to skip that view, or the log halts with only one fault.
So it does in the first, and contradicts itself.

X is then one of the `f` faults, and the log is safe unless a liar is at work in the same view. The
simulation does not excuse this case: it fails on any contradiction that reaches anyone.
