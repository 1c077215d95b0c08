# N150: A wallet counts spent notes that a copy had ordered in the same slots

**Fixed.**

- **Found by** the random histories, seed 1012, in about 1 run of 6.
- **How it showed.** A wallet with an empty folder ordered 5 notes. Before the refusal came, it found that they were paid for, took them for its own, and gave a balance 3 MiB too high. An earlier device had bought them, and spent one. A lost order did the same.
- **Cause.** A note counted as the wallet's own if it had ordered that slot and had not yet been refused.
- **Fix.** Only the certified answer to its order makes it so. While that answer is awaited the note is left alone, and without one it is checked and exchanged like any that is found.
- **Tests.** `a_wallet_does_not_count_the_spent_notes_of_a_copy_that_ordered_the_very_same`.
- **Cost.** A withdrawal whose answer is lost is followed by a question and an exchange. The wallet's file has a new format.
- **Tries at breaking it.** The random histories, on fresh seeds.
  A tester's two runs of copies and empty folders, killed while the ledger was paused, ended with the right balances, but for one difference of 43 kB. Neither was shown to reach the race.
