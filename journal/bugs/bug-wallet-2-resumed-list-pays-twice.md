# wallet 2: A list that is resumed late, or corrected, pays its finished lines twice

**Fixed.**

- **Found by** an outside test.
- **How it showed.** A list with `--again` that was resumed after 6 epochs began at line 1. So did a corrected list after 25 hours (wallet 3).
- **Cause.** A run could be resumed only for a day, and only if no line was unknown. Otherwise the default was a new run.
- **Fix.** An unfinished run is resumed or taken over at any age. If it is over a day old, the command first refuses once and names the paid lines. A line in doubt, which only version 2 has, is named, and `--again` then pays it and the unpaid ones alone. If an edit drops a paid line, the other paid lines are named once even under `--again`.
- **Tests.** `a_second_run_of_a_list_that_is_resumed_late_pays_no_finished_line_again`, `a_list_that_was_killed_days_ago_asks_and_is_then_finished_even_if_corrected`, `a_list_whose_wrong_line_was_paid_after_all_names_its_other_paid_lines`.
- **Cost.** A run that is never finished makes the next list with its lines ask.
- **What failed, and wrong guesses.** Resuming silently at any age would take next month's payroll for last month's, and underpay. Dating an entry by when its outcome was learnt made an old run look fresh, so one that is settled after its expiry keeps its date.
- **The fix's own bug.** A tester found that one refusal silenced the question for ever, so next month's list skipped lines with status 0. A refusal is now dated, and only a command on that day answers it: `next_months_list_is_not_taken_for_the_answer_to_last_months_question`.
