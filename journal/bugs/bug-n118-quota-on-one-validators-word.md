# N118: One validator's denial of a row gives a relay a new quota

**Fixed.**

- **Found by** a tester of the fix for [N67](bug-n67-quota-after-a-lost-disk.md).
- **How it showed.** A relay with an empty folder reached only a validator that kept little history, for 15 s. Its count of the month stayed at 21 kB of 60 MB, and a user then got 1.9 GB of a quota of 1 GB.
- **Cause.** The recount took the first "pruned" or "not found" for good.
- **Fix.** It takes `f + 1` of them.
- **Tests.** `one_validators_denial_of_a_row_gives_a_relay_no_new_quota`.
- **Cost.** Each epoch in which the relay has no row costs one more request to every validator. Rows that `f + 1` have pruned can still go uncounted, which is N128.
- **Tries at breaking it.** A tester ran its case, and the count came back. With two validators that had pruned, and the other two cut off for 15 s, it did not: [N128](bug-n128-quota-after-two-have-pruned.md).
