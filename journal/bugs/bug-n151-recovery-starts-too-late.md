# N151: An old file's recovery misses what a copy bought beyond a lost order

**Fixed.**

- **Found by** the random histories, seed 1014, in about 1 run of 10.
- **How it showed.** An old file was started, saw that its notes were spent, recovered, and never found 1 MiB of a pass's change. In the test it missed all of a copy's notes. The phrase would still have found them.
- **Cause.** A start asks only about the next slot of each generation that it has missed. A copy's lost order had left that one unpaid, so the record passed for up to date, and the recovery that followed searched only the last two generations.
- **Fix.** A recovery searches from the oldest generation in which the record has a note, a channel or a one-time account, or had one that someone else has emptied.
- **Tests.** `an_old_file_finds_the_notes_that_a_copy_bought_beyond_a_lost_order`.
- **Cost.** A recovery may search more generations.
- **Tries at breaking it.** The random histories, on fresh seeds.
  A tester's two runs of copies and empty folders, killed while the ledger was paused, ended with the right balances, but for one difference of 43 kB. Neither was shown to reach the race.
