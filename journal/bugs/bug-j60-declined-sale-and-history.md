# J60: a declined sale waits for 30 hours, and the history lacks swaps and passed-on earnings

**Fixed.** The wait is shorter only from version 3, and if the exchange still runs.

- **Found by.** An outside reading of this journal.
- **How it showed.** `wallet history` had no line for earnings that a relay had sent on. And a sale that its exchange would not pay kept the credit locked for a day after its vault had lapsed.
- **Cause.** Those earnings did not go through the wallet. Only a lock's sender could end it unopened, after its expiry.
- **Fix.** [They do now](bug-wallet-10-pass-on-unlogged.md), and the history points to `wallet swaps`. From version 3 the ledger also takes `Refund` from a lock's recipient, at any time. An exchange sends it once a final block shows the vault closed and unclaimed, which is the evidence that a seller goes by. The seller then posts her order again, in case the exchange never had it. The checker allows an early refund only from version 3, and if it has seen the recipient's signature.
- **Tests.** `a_transfer_whose_answer_is_lost_is_called_unconfirmed_and_is_then_in_the_history`, `on_anvil_a_declined_sale_comes_back_as_soon_as_its_vault_has_lapsed`, `a_locks_recipient_and_nobody_else_can_send_it_back_early`, `only_its_recipients_signature_excuses_a_locks_early_refund`, `under_version_2_not_even_its_recipient_can_refund_a_lock_early`, `on_anvil_a_volunteer_who_vanished_takes_her_credit_back_herself_under_version_2`.
- **Cost.** One transaction, with no fee, for each such sale. Its lock has paid one.
- **What failed, and wrong guesses.** We had thought that it needed a new transaction, but a rule was enough. It is not safe before the vault's deadline: an exchange that has lost its disk cannot know that no payment of its own is on the way, which the seller could then claim too. If the exchange has gone the wait stays 30 hours, since the ledger cannot tell it from one that has paid and is late.
