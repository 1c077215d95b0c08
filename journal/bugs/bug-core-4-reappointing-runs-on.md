# core 4: deadlines run out while validators are reappointing

**Fixed.**

- **Found by** an outside test.
- **Cause.** Validators that each wanted some other list made blocks without a bound. Operator 1 is the same bug.
- **Fix.** Blocks repeat their parent's time once the log is 5 s ahead of its cosignatures. A reappointing leader proposes only to name witnesses, or once a minute.
- **Tests.** `no_epoch_passes_while_operators_name_different_witnesses_however_often_they_try`.
- **Cost.** Replacing dead witnesses takes a quorum that runs this release.
