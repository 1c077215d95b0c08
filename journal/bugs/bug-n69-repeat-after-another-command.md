# N69: An interrupted `send` pays twice if another command runs before its repeat

**Fixed.**

- **Found by** a tester of the user's commands.
- **How it showed.** `send A 5MB` was interrupted, and ran. After `wallet history`, a gift or another payment, the same `send` paid again, 7 times of 7. An interrupted `redeem` was likewise told that its gift was spent, and a list's line that ran late was paid again under `--again`. So the fix of [W4](bug-w4-list-pays-twice.md) was incomplete.
- **Cause.** Any command settled every pending transaction in the history. That its own command had not reported it was known only in memory.
- **Fix.** The history marks such a payment `is_unreported`, and the same request gets it for its answer. The mark is taken off after "Sent" is printed, so a kill between the two errs towards paying once. After a day, or if the ledger has forgotten the outcome, the request is refused once, and says why. A list that names a line as sent has reported it.
- **Tests.** `a_send_that_is_repeated_after_other_commands_*`, `a_send_that_may_be_a_repeat_or_a_second_payment_is_refused_once`, `a_line_that_runs_after_it_was_named_as_unsent_*`, `a_line_that_was_named_as_sent_*` and `a_gift_that_a_killed_command_took_*`.
- **Cost.** Within a day of an interrupted payment, the first equal one is taken for its repeat, and says so, even if a second was meant.
- **Tries at breaking it.** The tester's cases, run again by its fixer.
  A tester broke it with a list's refusal, which marked payments as reported that it had not named: [N109](bug-n109-refusal-that-leads-to-a-second-payment.md).
