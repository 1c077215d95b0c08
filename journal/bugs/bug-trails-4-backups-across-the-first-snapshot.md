# trails 4: a backup that spans a log's first snapshot does not heal

**Fixed.** The fix below has [since been replaced](../torn-disks.md), and its test still passes.

- **Found by** an outside test of the fix for [torn backups](bug-runbook-2-4-torn-backups.md).
- **How it showed.** Every validator's `engine/` was copied before the log's first snapshot, and the rest after it. Once restored, all stayed `rolled_back`.
- **Cause.** The engine cannot go on from a snapshot whose block no peer has, and a start stepped back only to an older snapshot. There was none.
- **Fix.** `Inventory::prefers_genesis` starts from the genesis or the handover if the stored blocks run from the first, and end before the snapshot. That must be of the log's first epochs, and the initial state and its files of notes must be on the disk. The snapshot's height still counts as known, so the validator does not vote before it is back there.
- **Cost.** A validator that jumps to a peer's snapshot in a log's first two epochs, and is killed before it stores a block, fetches the log again. Three such starts were tried on real programs, and each voted within 2 s.
- **Not chosen.** The same for a snapshot of any age. A jump looks alike on disk, and the log's first blocks are then long pruned.
- **Test.** `backups_whose_logs_end_before_the_first_snapshot_heal` was the expected failure, and now also checks every epoch and receipt. The outside test's script passes.
