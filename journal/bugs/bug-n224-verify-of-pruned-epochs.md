# N224: Once rows are pruned, `verify` needs a current network file, and crawls beside a silent validator

**Fixed.** `tollgate verify` waits for a silent validator only at its start, and says that one did not answer.

- **Found by** a tester of the operator's tools.
- **How it showed.** Three of four validators had moved, and `verify` with the first network file said that no validator could prove epoch 2. With the current list it passed. With one validator paused, 16 pruned epochs took 84 s.
- **Cause.** It takes rows for pruned only on the word of `f + 1` validators, and asked only those in its file and in the list beside that. And it waits for every validator, since the silent one may be the only one that still has the rows.
- **Fix.** Once it knows where the epochs end, it fetches the certified list, and asks its members. It passes over a list from before the last settled epoch, and takes `f` from the number of members, not of addresses. Without a list it keeps to its file.
- **Second fix.** It asks each validator once [which epochs it has](../epochs-by-root.md), and fetches only from those. With 18 pruned epochs and one validator paused it takes 13 s.
- **Tests.** `verify_checks_pruned_epochs_with_a_file_in_which_one_address_is_still_right`, `a_liar_gains_nothing_by_an_old_list_or_by_hiding_addresses_when_asked_who_sits`, `verify_is_not_slowed_in_each_pruned_epoch_by_a_validator_that_is_silent`. The first case now passes with the first network file.
- **Cost.** One more request to each validator, and up to 10 s if some are silent.
- **Tries at breaking it.** None but the second test.
  With one right address, a tester's `verify` was right when one, three or all had pruned, when the rows' last keeper was dead, and when a member had moved unannounced. No validator lied.
