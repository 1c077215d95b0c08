# owners 5, owners 6: the runbook misleads operators after a restore

**Partly fixed.**

- **Found by** an outside test.
- **How it showed.** With a member absent, even one evicted since the backup, witnesses were not asked for 10 minutes, and the runbook advised a declared loss meanwhile (5). With backups from before a restart, every validator said `catching_up` for good (6).
- **Cause.** Nothing told of that wait, and it went by the backup's committee. The standing took any block that could not be executed for one that was on its way.
- **Fix.** Members that the newest era leaves out are not waited for. The status, the export's refusal and the runbook name the wait. A validator that is stuck for 60 s while no member votes is `rolled_back`. The runbook asks for a new backup after a restart.
- **Tests.** `witnesses_are_asked_at_once_though_a_member_was_evicted_after_the_backup`, `old_disks_that_all_lack_a_file_say_that_they_are_rolled_back`.
- **Cost.** None.
- **Rejected, and wrong guesses.** A shorter wait. A member that was killed with the rest may have a final block that no witness has, and would then have to be emptied.
- **What is left.** Backups from before a restart halt the log until a loss is declared, though witnesses still have the old log, from which the missing files could be made again.
