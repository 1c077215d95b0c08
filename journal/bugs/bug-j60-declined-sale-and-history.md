# J60: a declined sale waits for 30 hours, and the history lacks swaps and passed-on earnings

**Partly fixed.**

- **Found by.** An outside reading of this journal.
- **How it showed.** `wallet history` had no line for earnings that a relay had sent on.
- **Cause.** They did not go through the wallet.
- **Fix.** [They do now](bug-wallet-10-pass-on-unlogged.md). The rest is as documented, and stays: the history points to `wallet swaps`, and the guide gives the 30 hours.
- **Tests.** `a_transfer_whose_answer_is_lost_is_called_unconfirmed_and_is_then_in_the_history`, `on_anvil_both_get_their_own_back_when_a_volunteer_vanishes_after_the_exchange_has_paid`.
- **Cost.** None.
- **What failed, and wrong guesses.** An earlier return needs a new transaction, by which a lock's payee gives it up. It would not help against an exchange that is gone. Nor is it safe before the vault's deadline: an exchange that has lost its disk cannot know that no payment of its own is on the way, which the seller could then claim too. Expected to fail: `on_anvil_a_declined_sale_comes_back_as_soon_as_its_vault_has_lapsed`.
