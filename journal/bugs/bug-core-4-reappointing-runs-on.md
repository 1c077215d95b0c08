# core 4: deadlines run out while validators are reappointing

**Partly fixed.**

- **Found by** an outside test.
- **Cause.** Validators that each wanted some other list made blocks without a bound. Operator 1 is the same bug.
- **Fix.** Blocks repeat their parent's time once the log is 5 s ahead of its cosignatures. A reappointing leader proposes only to name witnesses, or once a minute.
- **Tests.** `no_epoch_passes_while_operators_name_different_witnesses_however_often_they_try`.
- **Cost.** Replacing dead witnesses takes a quorum that runs this release.
- **What is left.** If the witnesses fail just as an era ends, while a quorum of operators names others, the next era is certified with no cosignature. A restore could then give it a rival. No payment is certified. Waiting would halt the log for good, since witnesses are replaced in blocks, and no block can come before that certificate. Hiding the era from outsiders fails too, since the witnesses need it to check a head. `no_era_begins_without_cosignatures_while_operators_name_different_witnesses` is expected to fail.
