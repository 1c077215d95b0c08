# O1: After a short stall, relays' retries keep validators overloaded

**Fixed.**

- **Found by** a tester of overload.
- **How it showed.** After 40 s without a quorum the queues never drained, at a seventh of the validators' capacity, and 324 relays of 1,000 were scored. It is probably why [Driftway collapsed](../peak.md).
- **Cause.** Slow answers brought more work, in four ways.
  1. A relay stopped listening after 6 s and signed a new batch, while validators still checked and logged the old one. After `Busy` it retried within 0.6 s.
  2. Every sweep added a batch while earlier ones waited.
  3. An answer that took over 6 s made a relay claim all that had come since, at any time in the epoch. In one run about 1,100 transactions, one for each relay, stayed queued for most of an epoch.
  4. Every validator held the same backlog in the same order, and relied on a peer's batch for 1 s, when batches were waiting about 5 s. So a transaction could be checked and logged several times.

  In the backlog, the top of a validator's profile was signatures: over 22% BLS, and over 12% Ed25519. Nobody was asked for work, and no batch had to be fetched once the stall was over.
- **Fix.**
  1. A relay repeats the same transaction, and a validator drops any that nobody awaits. Each validator that says `NotYet` or `Busy` gets pauses of its own, so a liar can neither slow a relay towards the others nor hide that they are behind.
  2. While a batch is unanswered, only an epoch's end sends another.
  3. A slow answer brings a new batch only in a grace, and only when no other is in flight.
  4. Each validator takes its queue in an order of its own, and relies on a peer's batch for twice as long as its own are waiting.

  The lab's relays now run the real `Claimer`. Probers' and wallets' retries are as they were.
- **The first case.** With only parts of 1 and 3 it failed 4 of 4 times beside other work, and last scored about 550. On six cores of its own, of a machine that may be faster, that last code (97a4abd) passes, and so does its control.
  So the case as it is does not show the rest of the fix, and heavier loads were run too. Each cell is one run: the epochs until the queues had drained, and the payout waits of the next three epochs in seconds.

  | Users, and time without a quorum | At 97a4abd | Now |
  | --- | --- | --- |
  | 600,000, 40 s (the first case) | 0.34 | 0.23; 9, 4, 4 |
  | 1,200,000, 10 s (the second) | Not run | 0.18 |
  | 1,500,000, 40 s | 1.40, and backlogged again twice; 26, 15, 17 | 0.45; 23, 8, 7 |
  | 1,900,000, 40 s | 1.51, with 48 scores withheld and the generator late; 26, 23, 16 | 0.56; 26, 20, 11 |

  Every other epoch scored all 1,000. The changes were not measured one by one, and Driftway has not been run again.
- **Tests.** `a_relay_in_use_takes_an_acknowledgement_that_is_seven_seconds_late`, `a_relay_whose_claims_are_answered_busy_backs_off`, `a_transaction_whose_sender_hung_up_while_it_queued_is_not_logged_until_it_is_sent_again`, `slow_answers_to_many_batches_bring_one_new_batch_and_not_one_each`.
  With no real clock: `a_stall_leaves_no_pile_of_batches_for_the_validators_to_work_through`, `slow_validators_are_sent_no_more_than_prompt_ones_unless_a_grace_is_waiting`, `validators_with_the_same_backlog_begin_with_different_transactions`,
  `a_batch_that_is_no_slower_than_this_validators_own_is_relied_on_until_they_get_through`, and three of liars in `crates/relay/tests/relay/backoff.rs`.
- **Cost.** After `Busy` a batch can wait up to 6 s for that validator, and so miss a grace. While a batch is slow, newer receipts stay on the relay's disk alone, at most until the epoch's end. A sender that hangs up at once can no longer count on its transaction being logged.
  A turn in a queue is fair only to within 2 times. In overload a liar's batch can hold a transaction, once, for twice the log's latency.
- **Tries at breaking it.** Read only. A dropped transaction leaves the grace's backlog, and a repeated one gets the first answer. One reader found that a liar's `Busy` could bring on the 6 s pause, which is mended. Another found cause 3.
  A tester ran both overload cases, which passed, and real nodes through stalls of 7 to 30 s, a relay's restart in a stall, and three validators killed. Every signed byte was saved. A liar's `Busy` was only read. That tester found the changed test of claims as strict.
