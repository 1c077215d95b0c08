# replays 2 and 3: one witness's dead branch gets in before the others are heard

**Fixed.**

- **Found by** an outside test. The first was a regression from our first fix of [audit 1](bug-audit-1-replaced-witnesses.md).
- **How it showed.** The witnesses with the true blocks started 25 s late. Restored validators executed [dropped blocks](bug-ledger-3-dead-branch.md), and stayed `rolled_back`.
- **Cause.** Witnesses that were appointed after the backup made up the quorum, though they knew nothing of those blocks. And the 5 s for the others' copies ran from the lone witness's first offer, so they were over before anyone else was heard.
- **Fix.** A later list counts only once every old witness on it is heard. That goes for the operator's own list too, which had the same flaw. The 5 s begin when enough are heard.
- **Tests.** `blocks_that_one_restore_has_dropped_do_not_come_back_on_the_word_of_newer_witnesses`, `blocks_that_one_restore_has_dropped_do_not_overtake_the_copies_of_late_witnesses`.
- **Cost.** See [branches 1](bug-branches-1-kept-witness-down.md).
- **Wrong guesses.** We had called the second fixed without running its script. Our test had late witnesses too, but with no delay their copies won the race.
- **Tries at breaking it (branches 1).** With one kept witness down, the other's true blocks wait too, and the runbook called them gone. It now says to start that witness, or to take it off the list, which heals. The wait itself went later.
