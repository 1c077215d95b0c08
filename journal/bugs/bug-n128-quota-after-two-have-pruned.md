# N128: Two validators' "pruned" erases a month's count that the other two keep

**Fixed.**

- **Found by** a tester of the fix for [N118](bug-n118-quota-on-one-validators-word.md).
- **How it showed.** A relay with an empty folder reached only the two validators that kept little history, for 15 s. Three epochs after the others were back, its count of the month was 24 kB in one run and 19 kB in another, of 60 MB.
- **Cause.** The recount gives up on a row at `f + 1` denials. That shows that one honest validator has pruned it, but each operator sets its own `[history]`.
- **Fix.** `f + 1` that say "not found" still settle an epoch. After any other denial the recount goes on, and keeps that epoch in its accounts as missing. It asks again, after pauses that double to an hour, until it has the row, every validator has denied it, or the month ends.
  It also no longer trusts the statement's own record that an earlier epoch had no row, since the statement gives up on the same denials.
- **Tests.** `rows_that_only_some_validators_have_pruned_count_for_the_quota`, and `pruned_rows_that_the_statement_went_on_without_count_for_the_quota` for an old disk.
- **Cost.** The format of a relay's files changed. While one validator stays silent, each missing row costs two requests to every validator in each pass.
- **Tries at breaking it.** Its fixer's reading found the old disk's case.
  With two pruning validators, an empty and then an old folder, and a kill while cut off, a tester's relay counted 60.01 MB of 60.02.
