# O1: After a short stall, relays' retries keep validators overloaded

**Partly fixed.** After 40 s without a quorum, validators with little CPU to spare can still stay backlogged for as long as the load lasts, so that payouts wait 27 s and about half of the scores are withheld.

- **How it showed.** After 40 s without a quorum the queues never drained, at a seventh of the validators' capacity, and 324 relays of 1,000 were scored. It is probably why [Driftway collapsed](peak.md).
- **Cause.** A relay stopped listening after 6 s and signed a new batch with the same channels, while validators still checked and logged the old one. After `Busy` it retried within 0.6 s.
- **Fix.** `submit_claims` repeats the same transaction while validators say `NotYet` or `Busy`, with pauses that double to 6 s. The lab's relays call it too. A validator drops any queued transaction that nobody awaits, and not only reads.
  That was not enough. Each slow answer brought a new batch, so the number of batches in flight never fell. Now only the answer to the last one does.
- **The first case still fails.** With the first two changes the queues stayed at 7,000 to 11,000, and 16 to 85 relays of 1,000 were scored, in three runs. One of those had the report's own trial fix in their place.
  With the third the queues were between 200 and 3,500 from an epoch after the fault on, and 540 and 556 were scored, in one run. The case asks for under 200, and 950. Builds or tests ran beside every run, and no control was run.
  The likely cause of the rest: every sweep adds a small batch while earlier ones wait, and each is held at every validator. The next thing to try is to hold sweeps back while a batch is slow.
- **Tests.** `a_relay_in_use_takes_an_acknowledgement_that_is_seven_seconds_late`, `a_relay_whose_claims_are_answered_busy_backs_off`, `a_transaction_whose_sender_hung_up_while_it_queued_is_not_logged_until_it_is_sent_again`, `slow_answers_to_many_batches_bring_one_new_batch_and_not_one_each`.
  Expected to fail: `a_stall_leaves_no_pile_of_batches_for_the_validators_to_work_through`, which shows that likely cause, and not the overload itself.
- **Cost.** After `Busy` a batch can wait up to 6 s, and so miss a grace. Receipts from after an epoch's end can be paid an epoch later than before, if a slow batch is answered while another is in flight. A sender that hangs up at once can no longer count on its transaction being logged.
- **Tries at breaking it.** Read only. A dropped transaction leaves the grace's backlog, and a repeated one gets the first answer. One liar that says `Busy` while the rest are unreachable can bring on the 6 s pause.
  Another read the third change, and found no way for a receipt to go unclaimed.
