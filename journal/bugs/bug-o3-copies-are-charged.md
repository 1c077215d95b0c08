# O3: Each copy of a good payment is charged

**Fixed.**

- **How it showed.** Of 20 copies of one payment that waited for the log, 13 were asked for proof of work.
- **Cause.** Admission charged before it looked for the transaction in its queues, and kept only the first charge for the refund.
- **Fix.** A copy of a waiting transaction is free. The allowance is also given back after `Busy`, and for a transaction that is dropped unchecked.
- **Tests.** `copies_of_a_payment_that_waits_for_the_log_use_up_no_allowance`.
- **Cost.** None.
- **Tries at breaking it.** Read only: each charge is given back at most once. A sender that hangs up at once now queues for nothing, within its share of the queue.
