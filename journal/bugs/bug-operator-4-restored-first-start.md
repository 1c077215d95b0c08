# operator 4: backups from before a restart's first start fork

**Partly fixed.**

- **Found by** an outside test.
- **How it showed.** With no witnesses, validators that were restored to the moment after a ceremony voted at once, and a settled epoch changed.
- **Cause.** The `first-start` note turned off the wait for relays, and a backup brought the note back.
- **Fix.** A restart without witnesses waits for relays too. The ceremony counts as the founders' `--resume-at 0` only at the first start, within an hour, and with the very file that it wrote: the nanoseconds of the note's modification time are a hash of its inode and time of birth.
- **Tests.** `a_note_that_comes_back_from_a_backup_is_told_from_the_ceremonys_own`, `a_validator_that_no_relay_knows_joins_members_that_have_heard_them`.
- **Cost.** Up to 60 s at such a restart. Founders without witnesses who start later need most relays (or every founder, if nobody is bonded), or `--resume-at 0`.
- **What failed, and wrong guesses.** The note was first tied to the key's file, which a restore in place leaves as it is. A stamp in its content made two runs of an upgrade write different files. Dropping the ceremony's word altogether would close the bug, but relays cannot follow a restart that too few survivors approved, so the released runbook would then stop at its step 5.
- **What is left.** A snapshot of the volumes from before the first start, put back within the hour, forks a network without witnesses if no relay, prober or current member calls in 60 s. Nothing on those machines differs from the real first start. `a_note_that_a_volumes_snapshot_brings_back_within_the_hour_is_not_fresh` is expected to fail.
