# owners 6: backups from before a restart do not heal

**Partly fixed.**

- **Found by** an outside test.
- **How it showed.** Every disk was restored from before a restart, and all validators stayed `catching_up`, though witnesses had both logs.
- **Cause.** The handover names files of notes and epochs that only the old log's last blocks made. Validators of the new log ask witnesses only for its own blocks.
- **Fix.** [They now say `rolled_back`](bug-owners-5-runbook-discards-copies.md), and the runbook asks for a new backup after a restart.
- **Tests.** `backups_from_before_a_restart_lose_none_of_the_epochs_that_witnesses_have` is expected to fail.
- **Rejected, and wrong guesses.** Putting the files in `handover.bin` was considered, and not built. Nobody knows at the export how old a later restore's backup will be, so it would need the whole history. Nor can the old network be started to heal first, since witnesses that have approved a restart refuse its log.
- **What is left.** If the new log needs no lost file of notes, it goes on, and the rows of the epochs between the backup and the restart are gone with only a warning, and no declared loss. That is what the test shows. Witnesses would have to serve a retired log's copies, and an offline command replay them on the old disk, as `export` does, until it has the handover's digest.
