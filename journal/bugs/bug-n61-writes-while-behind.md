# N61: A liar fills the disk of a validator that cannot catch up

**Fixed.**

- **Found by** the review of [V3](bug-v3-batches-kept-for-ever.md)'s fix.
- **How it showed.** In a simulated halt, a validator that had restarted wrote all 350 MB that a liar sent it.
- **Cause.** While behind, it kept 8 MiB a second from each peer. Only execution leads to pruning, and nothing was executed.
- **Fix.** Each peer has 256 MiB of batches that are not yet executed, and the allowance grows only with the log's time.
- **Tests.** `a_validator_that_cannot_catch_up_writes_only_so_much_for_a_liar`.
- **Cost.** Batches beyond that are fetched when their blocks come.
- **Tries at breaking it.** A tester read it, since it takes a liar, and saw no flaw. Wiped validators caught up under a light load, which does not reach the limits.
