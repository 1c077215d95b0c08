# money 5: A second device pays a list's line again

**Fixed.**

- **Found by** an outside test.
- **How it showed.** It did so after a refused `--again`, and when `send --id` had paid that line first.
- **Cause.** A transfer had one name. One with an id used that, and not its serial, and a second device cannot guess an id.
- **Fix.** The first case names the paid lines. A payment with an id is an `AliasedTransfer`, which uses both names.
- **Tests.** `a_restored_wallet_names_paid_and_equal_lines_though_a_repeat_was_refused_for_its_size`, `a_second_device_asks_before_it_pays_a_line_that_was_paid_under_an_id`, `equal_payments_with_other_ids_are_all_made_though_each_device_has_missed_the_last`.
- **Cost.** A fourth digest in the ledger for each payment with an id.
- **Rejected, and wrong guesses.** The ledger could count equal transfers by itself, with no new message. But anyone could then ask it whether one account has ever paid another a given sum.
- **The fix's own bug.** A payment that skipped another device's serial hid it from later lists (purses 3). Such serials now count until a list is allowed to repeat them: `an_equal_payment_of_a_restored_wallets_own_does_not_hide_a_line_that_was_paid_before`.
