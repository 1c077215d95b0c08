# money 5: A second device pays a list's line again

**Partly fixed.**

- **Found by** an outside test.
- **How it showed.** It did so after a refused `--again`, and when `send --id` had paid that line first.
- **Fix.** The first case now names the paid lines.
- **Tests.** `a_restored_wallet_names_paid_and_equal_lines_though_a_repeat_was_refused_for_its_size`.
- **What is left.** A list on a second device does not see an equal payment that had an `--id`, since it cannot guess that name. `a_second_device_asks_before_it_pays_a_line_that_was_paid_under_an_id` is expected to fail.
