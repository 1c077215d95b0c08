# lists: a full backup disk keeps leftovers, and `BackupStale` blames a restored validator

**Fixed.**

- **Found by** an outside test. After one backup had met a full disk, later ones failed with room enough. And a validator that was restored from another's backup had `BackupStale` for ever.
- **Cause.** Unlisted parts were deleted only after the copying, and a failed write ends the process. A restore recorded the backup as that validator's own.
- **Fix.** A run first deletes what neither the former backup nor the new one names. So a killed first backup still keeps its progress. A restore records no backup, which also keeps one backup from counting as several validators' word.
- **Tests.** `a_backup_deletes_what_a_failed_run_left_before_it_copies_and_a_restore_counts_as_no_backup`.
