# L4: `tollgate verify` fails for good once rows are pruned

**Fixed.**

- **How it showed.** After pruning it stopped at `no validator could prove epoch 2`, and checked nothing later.
- **Cause.** It needed every row from epoch 0 on.
- **Fix.** If no validator shows an epoch's rows and `f + 1` say that they are pruned, it checks the summary alone. It takes each relay's balances from its next row, and says from which epoch on it checked in full.
- **Tests.** `verify_checks_the_summaries_of_pruned_epochs_and_the_rest_in_full`.
- **Cost.** A relay's first row after a gap is taken on trust, but for its score and its fee.
- **Tries at breaking it.** Each random history of [L5](bug-l5-verify-passes-false-books.md) was also audited with three different spans of epochs pruned, with no false alarm.
