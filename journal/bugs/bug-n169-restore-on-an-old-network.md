# N169: On an old network, a restore through relays never finishes

**Fixed.**

- **Found by** a tester of the wallet's fixes.
- **How it showed.** On an idle network with default rate limits, 120 generations old, the search began 29 times in 244 s. The wallet showed no balance, and had none of its notes, channels or change.
- **Cause.** A restore asks about every generation. One refusal as "too many requests" ended it, and the next try began at the first generation, so no search that was longer than a relay's burst could finish.
- **Fix.** A recovery repeats a question that is refused so, for up to a minute. The wallet's file also notes which of the past generations have been searched, so a search that is cut off or killed goes on from there.
- **Tests.** `a_restore_that_is_longer_than_a_rate_limits_burst_finishes`, `a_restore_that_is_cut_off_and_killed_again_and_again_finishes`.
  The first case now has its balance after one search of 33 s, or of 102 s with `redeem_generations = 52`.
- **Cost.** The wallet's file has a new format, and an older one is read back from the ledger. A restore's time still grows with the network's age, and whatever needs its result waits for it.
  Where founders limit `redeem_generations`, the search of void generations waits out rate limits too, but began again after an outage ([N205](bug-n205-void-search-begins-again.md)).
- **Tries at breaking it.** Testers found that a long search can lose notes ([N187](bug-n187-recovery-across-generations.md)), and that the command began again ([N192](bug-n192-restore-begins-again.md)).
  Testers ran over 30 restores and recoveries on networks up to 380 generations old, many cut by kills and halts. They found [N187](bug-n187-recovery-across-generations.md), and that `wallet restore` gave up at one lost connection.
