# Votes on the policy

## The problem

Five things needed a decision that can change while a network runs: the hosting list, whether to hold censuses, where users enter, which exits are approved, and who may probe. The genesis fixed every parameter for ever, and the only vote was on validators.

## The mechanism

There is one transaction, `Vote(motions)`, and one record, `Governance`. A motion passes when a quorum of the committee has voted for it. It holds from the next settlement, so the terms change at the moment when scores change anyway, and deals have no new moment at which validators can differ.

The founders' policy is in the genesis. A default one adds no bytes to the genesis or to snapshots, so version 3's stay as they were.

## How validators get the list

These were compared by reasoning. Only the last was built.

| Design | What can go wrong |
| --- | --- |
| Vote on a hash, and each operator installs the file | A validator without the file deals differently. With over 2/3 of them like that, a user's `f + 1` signatures are on the wrong deal. A restore needs the file too. |
| Vote on a hash, and fetch the file from peers | It needs a fetch, a store, and a state in which the hash is known and the list is not. If every disk is lost, so is the list. |
| **Each vote carries the list, and is counted by its hash** | 21 votes put up to 10 MB in the log, a few times a year. |

The vote that makes the quorum supplies the list, so no candidate list is stored, and the winner is in every snapshot, backup and handover. The limit is 60,000 ranges. A test votes in a list of that size while one validator is down, wipes that validator's disk, and gets a signed deal through it.

One thing is lost. Votes that become a quorum only because the committee shrinks are not carried by themselves, since the list is not at hand. Any of those members votes again.

## The census

With `census` off, none begins. We first meant to clear the standing figures too, but `tollgate verify` recomputes them from the rows, and would have needed the policy. So the rows keep the last census until it lapses, after up to 48 epochs, and the directory ignores it at once. Until then `relay explain` still describes it.

## Approved probers

An unapproved prober is left off the roster when that is frozen. Everything that follows the roster then holds with no change: the draw, the census, pay, and `Locate`, by which a prober learns addresses. Approval bounds who can be drawn, and not how much stake each has, so validators must still watch that no approved prober has a tenth of it.

## What is left

- A waiting vote does not expire.
- A policy in the genesis changes its encoding, so programs from before version 4 cannot join such a network. They can join one that voted the same policy in.
- Leases against a censor could be one more motion and one more field.
