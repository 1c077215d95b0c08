# N128: Two validators' "pruned" erases a month's count that the other two keep

**Open.** A relay with an old or empty data folder leaves a row out of its monthly quota if more than a third of the validators have pruned it and it cannot reach the others just then, though they keep it.

- **Found by** a tester of the fix for [N118](bug-n118-quota-on-one-validators-word.md).
- **How it showed.** A relay with an empty folder reached only the two validators that kept little history, for 15 s. Three epochs after the others were back, its count of the month was 24 kB in one run and 19 kB in another, of 60 MB.
- **Cause.** The recount gives up on a row at `f + 1` denials. That shows that one honest validator has pruned it, but each operator sets its own `[history]`.
- **Fix.** Not tried yet. The recount could keep such epochs on a list, and ask again until all have answered.
- **Tests.** Expected to fail: `rows_that_only_some_validators_have_pruned_count_for_the_quota`.
- **Cost.** None.
- **Tries at breaking it.** None yet.
