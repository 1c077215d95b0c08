# heals 1: an export without a file of idle channels undoes a settled epoch

**Fixed.**

- **Found by** an outside test. [The fix of owners 1](bug-owners-1-lost-file-drops-blocks.md) caused it.
- **How it showed.** A user came back to her idle channel after the last snapshot, and that epoch settled. With `--declare-loss` the export ended 15 blocks early. The epoch got another root, and a stranger's certified 5 GB was gone.
- **Cause.** The export closed the lost channels before its replay, so it refused her receipt. When the epoch then differed, it ended early under the same flag. It also read every lost nullifier as unspent, so a reclaim could pay for a spent note.
- **Fix.** A validator saves what each block took from those files, in `data/reads`: the channels that it woke, and the nullifiers that it found. The replay uses these, and closes the lost channels only at its end. If an epoch would change all the same, the export is refused. With nothing saved, a reclaimed note that may be in a lost file counts as spent.
- **Tests.** `an_export_keeps_an_epoch_that_counted_a_receipt_of_a_lost_channel`, `an_export_that_cannot_keep_a_settled_epoch_is_refused_even_with_a_declared_loss`, `a_reclaim_finds_a_note_unspent_in_a_lost_file_only_if_it_did_as_its_block_ran`.
- **Cost.** One small file for each block that woke a channel or found a nullifier, written beside the log and pruned with it. A disk that c20f3a7e ran last has none, so its export can be refused, or drop a receipt of a lost channel in the unsettled epoch.
- **Rejected, and wrong guesses.** We meant to rebuild the rises from the epoch's rows, but those give a relay's sum, and not which purses paid it. Saving what a block read from *disk* is not enough either: just after a snapshot, the records that it flushed are still in memory.
