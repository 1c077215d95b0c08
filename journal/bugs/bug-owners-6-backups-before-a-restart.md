# owners 6: backups from before a restart do not heal

**Fixed.** Backups from before one restart heal. Older ones halt, and say why.

- **Found by** an outside test.
- **How it showed.** Every disk was restored from before a restart, and all validators stayed `catching_up`, though witnesses had both logs. If no block needed a lost file of notes, the log went on, and the epochs between the backup and the restart answered 410.
- **Cause.** The handover names files of notes and epochs that only the old log's last blocks made. Validators of the new log asked witnesses only for its own blocks.
- **Fix.** A validator that starts from a handover, and lacks its files, replays the old log beside the new one. Witnesses give it their copies with `ReturnEndedLog`. It keeps an epoch only if the ledger has its root, and a file of notes only if the handover has its digest. Meanwhile it calls none of those epochs pruned.
- **Tests.** `backups_from_before_a_restart_lose_none_of_the_epochs_that_witnesses_have`, `backups_from_before_a_restart_lose_none_of_the_notes_that_witnesses_have`.
- **Cost.** One new request, which a restarted network's witnesses send each validator every 2 s. During the replay a validator holds two ledgers. Each log's folder gains a copy of its founding file.
- **Rejected, and wrong guesses.** Putting the files in `handover.bin` would take the whole history, since nobody knows how old a later restore's backup will be. We thought that the replay needed an offline command, and that every backup has a snapshot to start from. The first test's had none, and by then the configuration names the new founding file. The new log also prunes the old snapshot's files of notes, so the replay keeps hard links to them.
- **stakes 4.** An outside test then found that a restart in era 0 with other witnesses did not heal. We took copies only from witnesses that an era names, and era 0 names none. Those appointed on the old log now count too: `witnesses_that_a_restart_has_dropped_still_give_back_the_old_log`. And an empty validator answered 410 while its peers replayed, since they told it that they lacked those epochs. They no longer do: `an_empty_validator_calls_no_epoch_pruned_that_its_peers_are_replaying`.
- **Limits.** A backup of c20f3a7e's needs a snapshot. c20f3a7e put no epochs' certificates in its copies, so the new committee certifies those epochs again, with the same roots. It reaches back over one restart, and as far as witnesses keep copies, of which they prune the old log's first. After 10 minutes with no block it logs an error, and the validator [halts](../torn-disks.md).
- **What is left.** If every backup is from before two restarts, the epochs since then cannot be replayed. They used to answer 410 while the log went on. The validators now halt as `incomplete`, until one is restored from a later backup, or the loss is declared. An alert fires while a restarted log has no [backup](../backups.md). Reaching further back was weighed, and not built. The middle log's copies are sealed under a secret of that log's keys, which no such backup has, and its founding file and handover are named by no configuration. Tests: `backups_from_before_two_restarts_halt_until_a_later_one_is_restored`, `a_restarted_log_that_has_lost_inherited_epochs_goes_on_only_once_they_are_declared_lost`.
