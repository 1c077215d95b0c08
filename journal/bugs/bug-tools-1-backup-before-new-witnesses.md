# tools 1: a backup from before the sitting witnesses succeeds

**Fixed.**

- **Found by** an outside test. It replaced all four witnesses, backed up within the epoch, and deleted the former ones' data. The snapshot was of block 96 and the copies began at 113, so a confirmed 3 GB was lost.
- **Cause.** The backup asked only whether its snapshot had any witnesses.
- **Fix.** It follows the appointments in the blocks after the snapshot, on the validator's own disk. It refuses if a sitting witness has not sat throughout.
- **Tests.** `a_snapshot_from_before_the_sitting_witnesses_is_not_backed_up_though_one_from_a_halt_is`.
- **Not chosen.** The list in `validator.toml` is only a vote, and comparing with it would stop backups in a halt. Asking the running validator fails when it is stopped. A new file with the list would be missing while an older release runs.
- **Cost.** No backup for up to an epoch after an appointment. The former one stays. Each run reads the stored blocks once more.
