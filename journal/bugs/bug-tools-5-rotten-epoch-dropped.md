# tools 5: an export drops a backup's damaged old epoch

**Fixed.**

- **Found by** an outside test, which flipped one bit. The export succeeded, and `verify` failed after the restart.
- **Cause.** The export checked its backup as a partial restore does, and then looked only at the recent epochs.
- **Fix.** Such an epoch is a shortfall. So the export first tries to make it again from an earlier base, and otherwise names the file.
- **Tests.** `a_backups_damaged_old_epoch_is_made_again_from_the_copies_or_else_named`.
