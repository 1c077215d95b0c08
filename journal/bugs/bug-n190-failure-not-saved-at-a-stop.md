# N190: A stop can save a relay that has just failed as untried

**Fixed.**

- **Found by** a tester, for whom a test of [N141](bug-n141-commands-dial-dead-relays.md) failed in 2 runs of 60: a dead relay led an invitation.
- **Cause.** On reading, there are two. A relay's saved standing followed its failure only at the next plan. And a write of the list that a stop had cut off went on beside the stop's own, through the same draft, so it could leave an older or a damaged list.
- **Fix.** A failure counts when the list is saved, and writes of the list take turns.
- **Tests.** `a_failure_is_saved_though_no_plan_has_followed_it`. `a_save_waits_for_the_write_of_one_that_was_cut_off` forces the overlap. The test of N141 is unchanged; its fixer could not make it fail before the fix, in 100 runs.
- **Cost.** A stop waits for a write that is under way.
- **Tries at breaking it.** A tester's 33 stops at random moments gave no warning and no failed start.
