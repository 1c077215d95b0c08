# audit 2: a backup that is too old blocks a heal that an empty disk allows

**Fixed.**

- **Found by** an outside test.
- **How it showed.** Two validators healed from recent backups, across a change of era. Two whose backups predated the witnesses' copies stayed `catching_up` until they were emptied.
- **Cause.** [Ledger 4's fix](bug-ledger-4-mixed-backups.md) takes a snapshot under a retired key once over a third of the members are stranded, and counted only empty disks as that.
- **Fix.** Every member counts that has no snapshot beyond this validator's height. The stranded one with the latest disk sees all the others so, and goes first.
- **Tests.** `two_backups_of_different_ages_bring_back_two_that_predate_the_witnesses_copies`.
- **Cost.** Ledger 4's, for those disks too.
- **Wrong guesses.** Our first test passed without the fix, since its log was too short to have been pruned.
