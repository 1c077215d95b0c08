# N70: After a full disk, two sends succeed and one is paid

**Fixed.**

- **Found by** a tester of the operator's tools.
- **How it showed.** The disk had room for a payment's first line in the history, and not for its last. The command succeeded, and the next equal one took it for unfinished, succeeded too, and paid nothing: 2 trials of 12.
- **Cause.** A failure to record the outcome was only a warning.
- **Fix.** Such a `send` now fails. It says that the payment was made, and that the next equal one will be taken for its repeat. So each success stands for one payment.
- **Tests.** `as_many_sends_succeed_as_are_paid_though_the_end_of_one_cannot_be_recorded`.
- **Cost.** On a full disk a `send` can fail though it has paid, as an interrupted one can.
- **Tries at breaking it.** The tester's case, run again by its fixer.
  A tester ran 12 trials with a full disk, and successes equalled payments.
