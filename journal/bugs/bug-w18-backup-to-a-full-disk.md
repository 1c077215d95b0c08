# W18: `wallet backup` exits with 0 when it could not write the phrase

**Fixed.**

- **How it showed.** `wallet backup > /dev/full` succeeded.
- **Cause.** Every error in writing to standard output was dropped.
- **Fix.** Only a reader that has gone is ignored, for every command. `gift` then names the file with its links, and `send` says that the payment was made.
- **Tests.** `a_backup_to_a_full_disk_fails`. The outside check `backup_to_a_full_disk` passes.
- **Cost.** None.
- **Tries at breaking it.** Read only: each line is flushed as it is written, so its error is seen. No fault was found.
