# handover 3: An id that a device on c20f3a7e has paid is paid again

**Fixed.**

- **Found by** an outside test.
- **How it showed.** One key was on two devices. The one that ran c20f3a7e paid an `--id`, and the upgraded one paid that id again, with no question.
- **Cause.** c20f3a7e names no payment, so the ledger forgets it. Deleting version 2 did not end that: its plain `Transfer` is valid under versions 3 and 4, and [a run](../old-payments.md#on-the-real-programs) showed it paying two versions behind.
- **Fix.** [`confirm-history`](../old-payments.md) now also pays the account itself under a fixed name. From version 4 the ledger refuses that account's unnamed transfers and locks. Other accounts keep them, so no program that follows the specification breaks. It needs no new transaction and no new state, since names are kept for ever already.
- **Cost.** One transfer's fee, and one more lookup for each unnamed payment. Version 3 cannot refuse them, so the confirmation waits for version 4. Until then, on a network that began before version 3, this release pays no id or list that it does not know. A restart that loses the confirmation's block has it asked for again.
- **Tests.** `an_id_that_an_old_device_pays_after_the_confirmation_is_not_paid_again`, which was expected to fail, `no_history_is_confirmed_while_the_ledger_would_still_take_an_old_devices_payment`, `a_restart_that_undoes_the_confirmation_has_it_asked_for_again`, and the ledger's `an_account_that_names_its_payments_makes_no_other_from_version_4`.
- **What is left.** A key that this release's client has made counts as confirmed, and has no such name. Whoever copies one into c20f3a7e should first run `confirm-history`.
- **Tried before.** A guard that looked for nonces which the history could not explain lasted a week, since the ledger cannot say whether a nonce had a name. A confirmation that only the wallet recorded left the old device free to pay.
