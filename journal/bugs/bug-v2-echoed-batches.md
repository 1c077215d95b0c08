# V2: One validator makes the honest ones drop their answers

**Fixed.**

- **How it showed.** A liar sent each honest batch back to its origin as its own, expiring at once. Honest validators answered 1 of 60 reads.
- **Cause.** When any batch expired, the replies of all its transactions were dropped, though they waited for this validator's own batch.
- **Fix.** Only the expiry of a validator's own batch drops replies. A transaction that was left to a peer's batch is never left to a second, and a peer's batch is relied on for `n + 8` blocks at most.
- **Tests.** `a_liar_that_echoes_honest_batches_keeps_no_sender_from_its_answer` (60 of 60) and `reads_are_answered_though_a_liar_echoes_honest_batches` now pass.
  New: `a_batch_that_is_passed_over_for_a_whole_round_of_leaders_is_no_longer_relied_on`.
- **Cost.** A transaction whose carrier is very late may be logged twice, which is harmless.
- **Tries at breaking it.** Read only: an echo can hold a transaction for `n + 8` blocks once, and nothing but a validator's own batch or a jump to a snapshot drops a reply. `Echo` changed only so as not to underflow, and is as strict.
