# N109: Following a list's refusal pays a line twice

**Fixed.**

- **Found by** a tester of the fix for [N69](bug-n69-repeat-after-another-command.md).
- **How it showed.** A list was interrupted, and run again after the ledger had forgotten. The refusal named the line that was sent, but not the doubtful one, and advised `--again`, which paid that one twice.
  An interrupted `--again`, a refusal and another `--again` made three payments. And an interrupted `send` was paid again after a list with the same line had been refused.
- **Cause.** The check stopped at the lines that were sent. It then marked every payment that matched any line as reported, named or not, and for every command.
- **Fix.** One refusal names the lines that were sent, those that may have been, and those that were sent more than once. Only a payment that accounts for a named line is marked, as `is_named`. A list then pays anew, and `send` asks first.
  A list asks about a doubtful line before it pays any. It used to ask halfway, and "run this again" under `--again` repeated the lines before.
- **Tests.** `one_refusal_names_the_lines_*`, `a_second_payment_that_was_killed_*`, `a_send_that_is_repeated_after_a_list_named_it_*` and `a_list_asks_about_a_doubtful_line_*`. Two older tests had `send` stand for a line under `--again`, and now run a list.
- **Cost.** The history's lines gain `is_named`. After a refusal has named an interrupted payment, an equal `send` is refused once. `--again` still pays every line that is left in the file, including a doubtful one that was named.
- **Tries at breaking it.** The tester's cases, run again by its fixer, who also removed the doubtful line that had been paid, as the refusal now says to.
  A tester interrupted 37 random lists and ran them again as advised. Each paid exactly.
