# known 4: A restart from one survivor silently loses a confirmed transfer

**Fixed.**

- **Found by** an outside test. The runbook stated it as a limit.
- **How it showed.** With no witnesses, one validator of four went down, 5 GB was confirmed, and the other three were lost. The export and the ceremony succeeded, the payee had 0, and `verify` listed nothing.
- **Cause.** A restart recorded a loss only if a certificate proved one. Nothing counted the disks, though only over a third of them are sure to include a current one. `--declare-loss` without such a certificate recorded nothing either.
- **Fix.** Each founder tells the ceremony whether it exported the handover itself. If too few members of the last era did, or anyone declared a loss, the era records `Loss::unknown`, which ends where it begins. A survivor that has not declared a loss then stops the ceremony. `verify` lists it, now also before any epoch has settled.
- **Why the ceremony.** One export cannot know how many others there are. The era's format stays as it is, so older nodes follow such a restart.
- **The alarm.** An unknown loss raises `went_back` only on a node that saw a later block itself.
- **Test.** `a_lone_survivor_restarts_only_with_a_declared_loss_which_verify_lists`.
- **Cost.** All founders of a ceremony need this release. If one survivor declares a loss, all must.
