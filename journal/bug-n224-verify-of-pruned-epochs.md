# N224: Once rows are pruned, `verify` needs a current network file, and crawls beside a silent validator

**Open.** Once rows are pruned, `tollgate verify` fails on a sound network unless `f + 1` of the addresses in its network file are still right, and takes 5 s for each pruned epoch while a validator is silent; it never passes wrongly for that.

- **Found by** a tester of the operator's tools.
- **How it showed.** Three of four validators had moved, and `verify` with the first network file said that no validator could prove epoch 2. With the current list it passed. With one validator paused, 16 pruned epochs took 84 s.
- **Cause.** It takes rows for pruned only on the word of `f + 1` validators, and asks only those in its file and in the list beside that. And it waits for every validator, since the silent one may be the only one that still has the rows.
- **Fix.** None was built. It could fetch the certified list first. Not waiting would leave unchecked the rows that only a slow validator has. Until then, give it a current network file.
- **Tests.** Expected to fail: `verify_checks_pruned_epochs_with_a_file_in_which_one_address_is_still_right`. The slowness has none.
- **Cost.** None.
- **Tries at breaking it.** There is no fix to break.
