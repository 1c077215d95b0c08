# tools 9: a damaged handover makes a whole backup unusable

**Fixed.**

- **Found by** an outside test. `restore --partial` and both kinds of export said to use another backup.
- **Cause.** Putting files back failed on the handover, before any flag was read. A backup that listed none failed too.
- **Fix.** That is now a warning, since only a validator with no snapshot needs the file. A plain restore still names it, and asks for `--partial`.
- **Tests.** `a_backup_whose_handover_is_damaged_still_serves`.
