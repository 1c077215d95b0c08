# N29: The lab's checker misses the loss of the newest epochs

**Fixed.**

- **How it showed.** A reviewer planted a ledger that showed no tables after its first epoch. Nothing was reported, and no later receipt was checked against pay.
- **Cause.** [T4](bug-t4-checker-passes-planted-violations.md) looked for gaps only below the newest epoch that it had read whole.
- **Fix.** The last sweep records which epoch each validator called settled. Every epoch before the highest that an honest one named must be on record.
- **Tests.** `the_loss_of_every_epoch_after_the_first_is_noticed`, which failed before.
- **Cost.** One more kind of entry in the record. The very last settled epoch may still be unread.
- **Tries at breaking it.** By reading only. A liar's word raises no alarm. Validators that all call too old an epoch settled, or give no status at the sweep, are not caught by this rule.
