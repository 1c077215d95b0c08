# replays 1: an export with no declared loss undoes a certified transfer

**Fixed.**

- **Found by** an outside test. [The fix of heals 1](bug-heals-1-export-undoes-an-epoch.md) caused it.
- **How it showed.** A past era's file of notes was lost, on a disk with no `reads` for a block that had reclaimed from it. The export succeeded, the reclaim paid nothing, and a payee lost 99.9 GB.
- **Cause.** The replay guessed about any lost file, but only the running era's needed `--declare-loss`.
- **Fix.** Every guess that can change the ledger needs it, and the refusal says what may be undone.
- **Tests.** `an_export_that_would_have_to_guess_what_a_reclaim_paid_needs_a_declared_loss`.
- **Cost.** None.
- **Wrong guess.** We took "spent" for the safe answer, since the note can be reclaimed later. What was paid from it cannot.
