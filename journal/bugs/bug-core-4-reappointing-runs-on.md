# core 4: deadlines run out while validators are reappointing

**Fixed.**

- **Found by** an outside test.
- **Cause.** Validators that each wanted some other list made blocks without a bound. Operator 1 is the same bug.
- **Fix.** Blocks repeat their parent's time once the log is 5 s ahead of its cosignatures. A reappointing leader proposes only to name witnesses, or once a minute.
- **Tests.** `no_epoch_passes_while_operators_name_different_witnesses_however_often_they_try`.
- **Cost.** Replacing dead witnesses took a quorum that runs this release, until [handover 4](bug-handover-4-mixed-committee-keeps-lost-witnesses.md).
- **A second fix.** If the witnesses failed just as an era ended, while operators named others, the next era was certified with no cosignature, and a restore could have given it a rival. A validator now offers the era's last head to the witnesses that its operator has named, and signs once a quorum of them has it. Tests: `no_era_begins_without_cosignatures_while_operators_name_different_witnesses`, `an_era_that_ends_as_witnesses_are_replaced_waits_until_their_successors_have_its_last_block`.
- **Rejected, and wrong guesses.** We took this for a deadlock, since witnesses are replaced in blocks, and no block can come before that certificate. But a witness needs no appointment to keep a head. Naming the successors in the era would have made differing lists cancel out, but a validator could then sign two eras, if the old witnesses came back.
