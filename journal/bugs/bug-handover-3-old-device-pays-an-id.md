# handover 3: Under version 3, an id that a device on c20f3a7e has paid is paid again

**Partly fixed** by [one confirmation](../old-payments.md): the wallet refuses until its owner gives it. An owner who confirms, and then pays with c20f3a7e, is not protected (expected to fail: `an_id_that_an_old_device_pays_after_the_confirmation_is_not_paid_again`). What follows describes the earlier, partial fix, which is gone.

- **Found by** an outside test.
- **How it showed.** One key was on two devices. The upgraded one made any payment, and the other then paid an `--id`. The upgraded one paid that id again, with no question.
- **Cause.** c20f3a7e names no payment, under any version. [Known 3's guard](bug-known-3-restored-wallet-pays-twice.md) looked for unexplained nonces only before the history's first named payment.
- **Fix.** For the week that the guard lasts, it looks at every nonce, and withdrawals are noted for that long.
- **Tests.** `a_nonce_that_an_old_device_has_used_since_the_first_named_payment_raises_a_question`, `withdrawals_are_noted_for_as_long_as_they_would_raise_a_question`.
- **Cost.** On a network that was founded before version 3, a key on two upgraded devices is asked once about each new id or list in that week. So is one whose transfer was refused for its fee, which uses a nonce.
- **What is left.** An old device's payment after that week. Now a test of the refusal: `a_nonce_that_an_old_device_has_used_raises_a_question_after_a_week_too`. And c20f3a7e itself repeats what another device has paid, which no change here can mend.
- **Rejected.** The ledger cannot be asked whether a nonce had a name. So a guard with no end would ask every restored wallet and second device about every id, for ever.
