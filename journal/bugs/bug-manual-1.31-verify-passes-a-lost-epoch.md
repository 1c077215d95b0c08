# manual 1.31: `verify` succeeds though an epoch was lost

**Fixed.**

- **Found by** reading the manual.
- **How it showed.** A script that read only the status missed an epoch that was not checked at all.
- **Cause.** The fix that let `verify` check the epochs after a lost one also dropped its failure.
- **Fix.** It checks the rest, prints its verdict, and fails. `--accept-lost` names the epochs that are known to be lost, so a further loss fails again.
- **Tests.** `verify_accepts_a_restart_whose_only_survivor_has_lost_an_epoch`.
- **Cost.** Scripts on a network with a lost epoch need that flag.
- **Rejected, and wrong guesses.** Failing on a declared loss too. The founders signed that, and every epoch of the ledger that goes on is checked.
