# N11: A flood's test now and then stops its own validator

**Fixed.**

- **How it showed.** `no_validator_seals_a_strangers_forged_receipts_and_honest_claims_overtake_them`, one of [T7's replacements](bug-t7-tests-that-fail-under-load.md), gave up waiting for a batch in 2 runs of 24, at a load of 70.
- **Cause.** It polled each request once, and took it to be queued. One that came while a block was being executed was still waiting for the ledger's lock. It was then given the lock and never polled, so the executor waited for ever.
  The fault was the test's: the server polls every request.
- **Fix.** Its requests are polled for 5 s, which is half of their timeout. `claims_get_a_worker_before_a_crowd_of_forged_passes_does` had the same flaw, and gets the same. No assertion, limit or workload changed.
- **Tests.** It passed 50 runs of 50 at the same load.
- **Cost.** None.
- **Tries at breaking it.** A reviewer read both changed tests. They are as strict: the floods and bounds are the same, and polling only lets more forgeries reach the queue. A request that is still waiting for the lock when the 5 s end could hang one as before, but blocks would have to take that long.
