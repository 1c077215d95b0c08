# O1: After a short stall, relays' retries keep validators overloaded

**Fixed.**

- **How it showed.** After 40 s without a quorum the queues never drained, at a seventh of the validators' capacity, and 324 relays of 1,000 were scored. It is probably why [Driftway collapsed](peak.md).
- **Cause.** A relay stopped listening after 6 s and signed a new batch with the same channels, while validators still checked and logged the old one. After `Busy` it retried within 0.6 s.
- **Fix.** `submit_claims` repeats the same transaction while validators say `NotYet` or `Busy`, with pauses that double to 6 s. The lab's relays call it too. A validator drops any queued transaction that nobody awaits, and not only reads.
- **Tests.** `a_relay_in_use_takes_an_acknowledgement_that_is_seven_seconds_late`, `a_relay_whose_claims_are_answered_busy_backs_off`, `a_transaction_whose_sender_hung_up_while_it_queued_is_not_logged_until_it_is_sent_again`.
- **Cost.** After `Busy` a batch can wait up to 6 s, and so miss a grace. A sender that hangs up at once can no longer count on its transaction being logged.
- **Tries at breaking it.** Read only. A dropped transaction leaves the grace's backlog, and a repeated one gets the first answer. One liar that says `Busy` while the rest are unreachable can bring on the 6 s pause.
