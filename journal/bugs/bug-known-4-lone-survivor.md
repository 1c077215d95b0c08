# known 4: A restart from one survivor silently loses a confirmed transfer

**Fixed.**

- **Found by** an outside test. The runbook stated it as a limit.
- **How it showed.** With no witnesses, one validator of four went down, 5 GB was confirmed, and the other three were lost. The export and the ceremony succeeded, the payee had 0, and `verify` listed nothing.
- **Cause.** A restart recorded a loss only if a certificate proved one. Nothing counted the disks, though only over a third of them are sure to include a current one. `--declare-loss` without such a certificate recorded nothing either.
- **Fix.** Each founder tells the ceremony whether it exported the handover itself. If too few members of the last era did, or anyone declared a loss, the era records `Loss::unknown`, which ends where it begins. A survivor that has not declared a loss then stops the ceremony. `verify` lists it, now also before any epoch has settled.
- **Why the ceremony.** One export cannot know how many others there are. The era's format stays as it is, so older nodes follow such a restart.
- **The alarm.** An unknown loss raises `went_back` only on a node that saw a later block itself.
- **What failed.** The first fix counted every member that had exported. But the runbook first has a lost validator come back with an empty disk, which then copies the lone survivor, and the same 5 GB vanished with two approvals. A disk now counts only if it has a journal of votes: `a_disk_that_was_emptied_and_filled_from_the_lone_survivor_is_no_second_survivor`. One from a backup still counts, unless someone has shown it a later certificate.
- **Test.** `a_lone_survivor_restarts_only_with_a_declared_loss_which_verify_lists`.
- **Cost.** All founders of a ceremony need this release. If one survivor declares a loss, all must.
