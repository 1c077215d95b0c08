# tools: the leads

**Fixed.**

An outside test left these from its reading, and one from a single run.

| Lead | Cause | Fix | Test |
| --- | --- | --- | --- |
| 2. `export-copies --after` leaves out a new log's first blocks | Each log counts from 1, and the height was taken for the present log's. | It is taken for the oldest log that reached it. That can make the file larger than it need be. | `a_height_that_may_be_of_the_log_before_a_restart_leaves_out_none_of_the_new_log` |
| 3. A backfilling validator's backup lacks epochs, and reports none | A missing file was taken for a pruned one. | It counts as pruned only once `history.max_bytes` is used up, as in the validator. | `a_backup_names_an_old_epoch_that_its_validator_has_yet_to_fetch` |
| 4. A backup without a merged file of notes deletes its sources | A past era's file is optional. | The run fails, and leaves the former backup, if that has the sources. If nobody has the file, backups go on only in an empty folder. | `a_backup_keeps_the_notes_that_a_lost_file_was_merged_from_and_copies_no_damaged_paper` |
| 5. Damaged eras spoil a backup. A second outside test showed the same with `founding.bin`, whose damage replaced a good backup with a useless one. | Both were copied unchecked. | The backup has the eras that it checked its snapshot with, and a founding file that has passed its check. A restore no longer needs the latter. | The same |
| 6. A full backup disk | | [Fixed](bug-lists-backup-leftovers-and-alert.md) | |
| 7. A restart just after dead witnesses were replaced waits for them for ever. A second outside test showed it. | The new log awaited the witnesses that the last era names. An appointment reaches an era only once new keys are made. | If the sitting witnesses lack a quorum of those, the handover names them, and the new log awaits them instead. | `a_restart_before_the_era_that_names_new_witnesses_does_not_wait_for_the_replaced_ones` |
| 8. `export` has no `--data` | So it read another folder than the one that the validator ran with. | It has the flag. | `a_backup_whose_handover_is_damaged_still_serves` |

The handover of lead 7 has format 8, which the last release cannot read, so every founder must be upgraded then. All others keep format 7 and their digests. Nodes still do not follow such a restart by themselves: that takes the approvals of the era's witnesses, which is a rule of the protocol. So the outside test's script was run as a copy that gives its wallet the new network file. A note in each exporter's data folder would have needed no new format, but newcomers would lack it.

Leads 1 (empty validators stuck after a restore from a restarted log's first snapshot) and 9 (`validator upgrade` and systemd) were not tried.
