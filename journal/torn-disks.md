# Torn disks: pass over a snapshot whose files nobody has

## The problem

An outside test copied each validator's `epochs/`, copied the rest 15 epochs later, and restored all four beside four witnesses. At a99c1319 ten settled epochs were gone, while all four voted with `/health` at 200. Emptying the same disks brought all ten back. So a torn copy was worse than none.

A start took the best of its two snapshots by comparing lists of missing files ([runbook 2](bugs/bug-runbook-2-4-torn-backups.md)). If both lacked something, the backfill logged "going on without it". Three outside tests had each added a rule to that choice.

## The options

Only the last was built. The verdicts on the others are reasoned.

| Option | Verdict |
| --- | --- |
| At the start, treat any disk that lacks a file as empty | It needs no peer and no restart. But a validator that is killed while it backfills looks the same, and so does one that has lost a single file. Four validators that each lack a different epoch heal from each other today, and would all drop their snapshots. |
| Make the files again beside the running ledger, as after a restart | It holds two ledgers, and does nothing for a log that ends before its snapshot. It would also grow `rebuild.rs`, which is to go. |
| Move the engine's position back in the running process | The signer, the peers' terms and the era all assume that it only rises. |
| Move the snapshot's files aside | Operators who then find the missing file, or declare it lost, could not get back to the snapshot. |
| **Ask the peers. If none has the file, leave a marker, and start again from the newest snapshot that is whole, or from the log's start** | **Kept.** Nothing changes on a disk whose gaps a peer can fill, and nothing is deleted. |

The rule has three parts.

1. With witnesses, the wait for a recent epoch never ends by itself. If no member has it, the standing is `incomplete`: no votes, and a 503 that names the epochs. The same holds for a file of the running era's notes, and for the snapshot's own block.
2. A validator offers peers no snapshot for which it lacks a file. Otherwise one that has started again would fetch the same gap from one that has not.
3. If nobody offers a snapshot, it starts again. An epoch that the log inherited from a restart cannot be replayed, so for that it only halts.

`history.lost_before` is the way out when every copy is gone. Lowering `recent_epochs` could not exclude the newest epoch.

A network without witnesses goes on without the file, as before. Nobody has the blocks for a replay there.

## Results

| Test | Before | After |
| --- | --- | --- |
| The outside test, on the real programs | 10 epochs lost | All 19 epochs and 3 transfers; voting 8 s after the restore |
| `epochs/` copied two snapshots early, in simulation | An epoch lost | Heals |
| `epochs/` or `snapshots/` copied eight snapshots early, after the first blocks were pruned | Not run | Heals |
| An epoch missing everywhere, and the witnesses' copies too short | Not run | Halts, says which block it lacks, and heals when one operator finds the file |

## What was harder than expected

- **"Keep the votes" was not free.** Commonware's marshal takes no block below the height that it has processed. A ledger that goes back past the pruned blocks made the engine call its log damaged, and set the votes aside with it. The engine now deletes only the marshal's two records of its progress.
- **Withholding a snapshot must not read as having none.** "Every member has said that it has no other" lets a validator take a snapshot that only a retired key sealed. So a withheld snapshot is an empty answer, which counts as neither.
- **A quick replay makes a missing epoch old.** Only the last 144 epochs are waited for, and witnesses can give back more than that in a minute. An epoch that was recent when the ledger was loaded now stays needed.

## Cost, and what is left

- A disk whose newest snapshot alone is torn used to step back at once. It now asks its peers first, and starts twice.
- A witnessed network that has already lost a recent epoch halts at this upgrade, until its operators set `history.lost_before`.
- A member that lies by offering a snapshot keeps the others from starting again. If they lack epochs, they are halted and say so. If they lack a block or notes, their `/health` only says that they are catching up or stalled.
- An epoch that was already older than the last 144 is still given up with a warning. `verify` reports it.

## A replay is not a rollback

After a clean stop of every validator, all four witnesses said for 3 to 4 s that the disks had gone back. A validator answered `Behind` to any witness that was ahead of its executor, even while it replayed its own log. It now names a height only if it lacks the block, or has not moved for 2 s. A witness reports a rollback only when a height is named. The outside test went from 4 witnesses of 4 to none.

A validator that has once asked goes on asking. Otherwise each run of copies would cost another 2 s (reasoned).
