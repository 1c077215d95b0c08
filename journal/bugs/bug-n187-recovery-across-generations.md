# N187: A recovery that runs into a new generation throws away live notes

**Fixed.**

- **Found by** two testers of the fix for [N169](bug-n169-restore-on-an-old-network.md), which made searches longer.
- **How it showed.** A restored client that started 2.5 s before a generation's end lost 196 MiB, 3 times of 3, with no fault at all. Only a restore into a new folder found the notes again.
- **Cause.** A recovery judged everything by the generation in which it began. Notes that the client bought meanwhile, in the next one, were "not redeemable" in that, and were dropped as void, behind the cursor.
  The same stale generation had two more effects. The last look for change that a copy had moved meanwhile missed the new generation, so the balance was too low.
  And where founders limit `redeem_generations`, a generation that became void in mid-search was searched neither as a good one nor as a void one, so its parked credit was missed: by a recovery, by a start's look ahead, and by `wallet balance`.
- **Fix.** One function says what is void, and a later generation never is. What an answer means is judged by the newest certified generation once that answer has come.
- **Tests.** The five in `wallet/tests/wallet/ages.rs` whose names end in `_meanwhile` or `_while_it_looks_ahead`. Each failed before its fix.
  The first case now loses only its 3 MiB of fees, 4 times of 4.
- **Cost.** A recovery asks about two more notes for each generation that begins during it. `wallet balance` asks about its next notes before it refuses a file that has missed a void generation.
- **Tries at breaking it.** A tester's 28 recoveries, with generations of 8 s and `redeem_generations = 2`, were exact. Once that network was about 22 generations old, a search through relays outlasted a note's life, and so called for another: [N198](bug-n198-recovery-begins-again.md).
  A tester's 16 recoveries across generations, with downloads, kills and pauses, matched a fresh restore. With `redeem_generations = 2`, 27 more lost only usage and fees.
