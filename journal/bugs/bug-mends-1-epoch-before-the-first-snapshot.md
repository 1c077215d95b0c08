# mends 1: a backup that spans a restarted log's first snapshot loses an epoch, or halts

**Fixed.** But a backup that spans two snapshots [still can](bug-runbook-2-4-torn-backups.md).

- **Found by** an outside test of the fix for [trails 4](bug-trails-4-backups-across-the-first-snapshot.md).
- **How it showed.** The old log ended in the second half of an epoch, so that epoch settled before the new log's first snapshot. Every validator's `epochs/` or `notes/` was copied before that, and `restart-…/` after it. Once restored, they had lost the epoch, or halted for want of a file of notes.
- **Cause.** A start stepped back to the log's initial state only for missing blocks. A new network's first snapshot needs nothing else, which hid the rest.
- **Fix.** `Inventory::prefers_genesis` steps back for all that `missing` names, except inherited epochs, which this log cannot make again. If the blocks are there, it does so only while the disk has one snapshot: the second prunes the batches before the first.
- **Cost.** Such a start replays up to an epoch. One that lacks only inherited epochs reads the handover once more, in the log's first two epochs.
- **Test.** `an_epoch_that_settled_before_a_logs_first_snapshot_is_not_lost`. The outside test's script passes for the epoch and for the notes, which only it covers.
