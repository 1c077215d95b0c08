# tools: the leads

An outside test left these from its reading, and one from a single run.

| Lead | Cause | Fix | Test |
| --- | --- | --- | --- |
| 2. `export-copies --after` leaves out a new log's first blocks | Each log counts from 1, and the height was taken for the present log's. | It is taken for the oldest log that reached it. That can make the file larger than it need be. | `a_height_that_may_be_of_the_log_before_a_restart_leaves_out_none_of_the_new_log` |
| 3. A backfilling validator's backup lacks epochs, and reports none | A missing file was taken for a pruned one. | It counts as pruned only once `history.max_bytes` is used up, as in the validator. | `a_backup_names_an_old_epoch_that_its_validator_has_yet_to_fetch` |
| 4. A backup without a merged file of notes deletes its sources | A past era's file is optional. | The run fails, and leaves the former backup, if that has the sources. If nobody has the file, backups go on only in an empty folder. | `a_backup_keeps_the_notes_that_a_lost_file_was_merged_from_and_copies_no_damaged_eras` |
| 5. Damaged eras spoil a backup | The file was copied unchecked. | The backup has the eras that it checked its snapshot with. | The same |
| 6. A full backup disk | | [Fixed](bug-lists-backup-leftovers-and-alert.md) | |
| 8. `export` has no `--data` | So it read another folder than the one that the validator ran with. | It has the flag. | `a_backup_whose_handover_is_damaged_still_serves` |

Leads 1 (empty validators stuck after a restore from a restarted log's first snapshot), 7 (a restart just after dead witnesses were replaced) and 9 (`validator upgrade` and systemd) were not tried.
