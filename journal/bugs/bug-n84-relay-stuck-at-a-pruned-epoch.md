# N84: A relay that meets a pruned epoch stops following its pay, and is barred

**Fixed.**

- **Found by.** A tester of the ledger's rules.
- **How it showed.** With `recent_epochs = 2` and a tiny `max_bytes`, a relay was off for 5 epochs. Its statement then stayed at epoch 2, it closed no probe channels, and from epoch 9 on it was barred and had no score.
- **Cause.** It reads rows in order, and gave one up only once that was 144 epochs old.
- **Fix.** When no validator shows a row and a later epoch has settled, it asks them all, and goes on if `f + 1` say that the row is pruned. One liar can neither make it skip a row nor hold it there.
- **Tests.** `a_relay_whose_missed_rows_were_pruned_goes_on_to_the_newest`.
- **Cost.** One more question to each validator for each failed try at an old row. What a skipped row paid is missing from the statement, as it was for rows over 144 epochs old.
- **Tries at breaking it.** The tester's case was run again, and passed: the relay had the ledger's rows up to the newest.
  A tester ran it with all rows pruned and one validator dead, and the relay went on. Reaching only one validator that had pruned, it skipped nothing.
