# T8: One guard was deleted, and three tests assert less than they are said to

**Fixed.**

- **How it showed.** A reviewer read the tests that [the promises](../../docs/promises.md) name.
- **Cause.** No test gave the prober altered bytes. The flood's test never checked that honest claims went first. The test of a bounded disk measured only the engine's files. The test of a relay's crash waited until the receipt was on disk.
- **Fix.** The first three have tests. The fourth is named for what it shows, `…and_a_crash_loses_no_receipt_on_disk`. A crash can still lose the last second's receipts, as [the relay's page](../relay-sessions.md#from-receipts-to-pay) says, and no promise covers those until the log has acknowledged them.
- **Tests.** `a_relay_that_flips_one_bit_of_a_probe_gets_no_score`, `no_validator_seals_a_strangers_forged_receipts_and_honest_claims_overtake_them`, `old_batches_and_snapshots_leave_the_disk`.
  The first fails if the prober ignores a bad record, and the last if batches are not pruned.
- **Cost.** About a minute of one core in each run of the tests.
- **Tries at breaking it.** A reviewer read the three guards, and ran the two of the validator. Each asserts what its name says, and the renamed test's assertions are unchanged.
