# runbook 2 to 4: A backup that is not of one instant loses an epoch, or never heals

**Fixed**, by [passing over a snapshot whose files nobody has](../torn-disks.md). The rest of this entry describes the first fix, which healed only a backup that spanned one snapshot.

- **Found by** an outside test. It copied each running validator's `data` folder by folder while a snapshot was written, and later restored all four beside witnesses that had never stopped.
- **How it showed.** It depended on which folder was copied first.

  | Find | Copied first | Result |
  | --- | --- | --- |
  | 2 | `epochs/` | All voted, and the epoch that had settled meanwhile was gone, with no loss declared |
  | 3 | `engine/` | All stayed `rolled_back`, and the runbook led to `--declare-loss` |
  | 4 | `notes/` | The ledger healed, and halted at the first lookup in the missing file |

- **Cause.** A start took the newest snapshot that passed its own checks. On a real disk that snapshot's block, epochs and nullifiers were durable before it, and whatever is missing is to be had from a peer. Here every peer lacked the same. Witnesses were asked only for the blocks after the snapshot.
- **Fix.** `storage/torn.rs` lists what the newest snapshot needs and the disk lacks. If an older one lacks only a part of that, and the log leads on from it with no gap, the validator starts from the older one. The replay, from its own blocks or the witnesses', makes the files again. The newer snapshot's height counts as known, so until it is back there the validator neither votes nor writes a block off. Nothing new is stored, and each start decides afresh.
- **Cost.** Each start reads the log's blocks once more. A start with a missing file holds two ledgers in memory for a moment, and may replay one more epoch. If every validator lacks a batch of that replay as well as the file, and no witness has it, the ledger now halts where it went on without the file. Moving the older snapshots aside then lets it go on.
- **Not chosen.**
  - Stepping back whenever a file is missing. A validator that has jumped to a peer's snapshot lacks epochs too, and its engine takes the gap before that snapshot for damage. Hence the list of stored blocks.
  - Giving the engine a floor from the witnesses' first block. That ends the halt of 3, but turns it into the silent loss of 2 when `epochs/` is old too.
  - The same choice in `validator export`. With no witnesses to fill a short log, it would export an earlier state than the disk has. It still names what is missing, and the runbook has the validator run first.
- **Left.** Two snapshots are kept. If both were written after a folder was copied, neither is whole, and the old results remain, less the last epoch. The manual now says to copy `data` from a file system snapshot, or with the validator stopped.
- **Tests.** In `restores/torn.rs`: `an_epoch_that_settled_while_the_backups_were_made_is_not_lost`, `backups_whose_logs_end_before_their_newest_snapshot_heal`, `backups_that_lack_their_newest_snapshots_nullifiers_heal`, `backups_whose_snapshots_were_copied_last_heal` and `validators_that_are_killed_again_and_again_as_they_replay_torn_backups_lose_nothing` fail without the fix. Two more guard what worked before. `no_epoch_is_lost_from_backups_that_took_two_snapshots_to_make` failed until the second fix.
- **A changed test.** `old_rows_are_pruned_and_are_fetched_again_while_any_peer_has_them` waited until the newest snapshot was past epoch 0, so that only a peer could supply its rows. With the fix, the validator made them again from the older snapshot, and answered 200 where 410 was expected. The test now waits until both are past it. Its assertions are the same.

## Found afterwards

An outside test of the fix showed two cases that it misses. Both were there before it.

- **trails 3.** If the network was restarted between the backup and the restore, the epoch was still lost. That is [fixed](bug-trails-3-torn-backups-before-a-restart.md).
- **trails 4.** Backups whose logs ended before the only snapshot stayed `rolled_back`. That is [fixed](bug-trails-4-backups-across-the-first-snapshot.md) too.
