# N213: A validator repairs its epochs from a fork

**Fixed.** The ledger has every epoch's root, and a validator takes or shows no file without it.

- **Found by** testers who read the fixes for [N186](bug-n186-forked-epochs-after-a-restart.md) and [N197](bug-n197-fork-beside-a-damaged-epoch.md).
- **How it showed.** In a simulation of a network that was never restarted, the one validator with the real log had its summaries damaged, and wrote the fork's files over them. In another, a fork's file that lay aside as `.damaged` was put back over the real one, and shown.
- **Cause.** Only a restarted network followed the chain of roots, and the scrub did not look at the root of a file that it put back.
- **Fix.** Every validator follows the chain, and keeps the roots. A damaged file waits for its root before it is replaced, and a file is put back only if it has that root, or else that of the file in its place.
- **Second fix.** After the first, files that were missing altogether were still fetched ahead of the chain. Making them wait took a wiped validator 18.9 s for 58 epochs, not 1.3 s, and was not kept.
  [The roots moved into the ledger](../epochs-by-root.md), and the walk was deleted. The cost and the tries below are the first fix's.
- **Tests.** `epochs_that_are_damaged_while_it_runs_are_not_repaired_from_a_fork`, `epochs_that_are_damaged_at_a_start_are_not_repaired_from_a_fork`, `a_forks_file_that_was_set_aside_as_damaged_is_not_put_back`, `epochs_that_are_missing_at_a_start_are_not_fetched_from_a_fork`.
  With real programs, a validator with 18 damaged summaries took no file from a fork that was over 1,000 blocks ahead. Before the fix it took 3.
- **Cost.** Each start reads the head of every epoch's file, and each epoch's root stays in memory: 40 bytes and their place in a map, or some 4 MB a year. Files that are damaged at a start are repaired one after another: 37 took 10 s with real programs, where a wiped validator had 47 in 2.2 s.
  A file with a damaged summary that lies behind an epoch which no member has is not repaired until that one is found, or the network is restarted.
- **Tries at breaking it.** A tester's 15 rounds of flipped, cut, emptied and deleted files on up to four validators, with kills, all healed within 9 s, and no fork's file was taken. But behind an epoch that nobody had, even files with a sound summary were never repaired. Those no longer wait: `damaged_rows_are_repaired_behind_an_epoch_that_nobody_has`.
  The tester's case then repaired all 10 epochs.
