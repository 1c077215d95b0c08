# tools 3: an export from an old backup ignores the survivors' disks

**Fixed.**

- **Found by** an outside test. On a disk with block 1,615, the export advised `--declare-loss`, and then wrote block 20.
- **Cause.** A backup was always the base, so that digests agree.
- **Fix.** The export [tries each base](../best-base.md). The same mistake was in an export without `--copies`, and in the replay of the log before a restart. A sibling: stale files of copies passed beside an old backup, though the disk had a later certified snapshot.
- **Tests.** `survivors_disks_serve_where_the_copies_do_not_reach_back_to_the_backup`, `files_of_copies_that_are_older_than_the_disks_snapshot_are_refused_beside_an_older_backup`.
