# N8: `send-list` names equal lines as sent when only one was

**Fixed.**

- **How it showed.** A list with two equal lines stopped after the first. The next run said that both were sent and should be removed, so one was never paid.
- **Cause.** One payment in the history matched every line with its account and amount.
- **Fix.** Each payment accounts for one line. The error names the equal lines that were not sent, and says to keep them.
- **Tests.** `of_two_equal_lines_only_the_one_that_was_paid_is_named_as_sent`.
- **Cost.** None. The lines that are kept need `--again`.
- **Tries at breaking it.** By reading only. With any mix of paid, doubtful and unsent equal lines, no line is named twice, and the list is still refused whole. An equal payment that was made by hand in the last day is taken for a line's, as before.
