# N35: A balance leaves out credit that is moving between the account and notes

**Fixed.**

- **Found by** the check of the promises, seed 27201 at 9db95d9.
- **How it showed.** A client that had just read its wallet back, from validators that were short of CPU, showed 271,581,184 too little for 2 s.
  So the fix of [P11](bug-p11-stale-balance.md) was incomplete.
- **Cause.** `WalletRecord::balance` adds up parts that were learnt at different times. A read of the account shows a withdrawal at once, and its notes count only when its own answer has come. A deposit or a channel's change could likewise be in both places, or in neither. A recovery read the account first, and not again.
- **Fix.** An answer moves both ends of a transfer at once. `State::known_balance` gives none while the account shows a use that no answer has explained, or has changed while a deposit or change was on its way. A recovery ends by looking beyond its cursors and reading the account.
- **Tests.** `a_balance_counts_*` (three). `histories.rs` now checks every balance that a wallet gives, each millisecond, and `every_balance_is_right_in_whatever_order_answers_come` also delays messages and runs commands. `a_wallet_in_ordinary_use_always_has_a_balance` finds no gap in 45 epochs and 24 channels.
- **Cost.** `/v1/status` answers 503 for a few round trips after a command has paid from the client's account: under 1.5 s with a ledger that takes 400 ms. If the ledger goes away just then, it does so until it is back. Change that goes to the account takes one more save and one more read for each batch.
- **Tries at breaking it.** Random histories with delays and commands pass on seeds 0 to 5 and 200 to 279, and those without on 300 to 329. Keys and pauses are random too, so a seed does not replay exactly. What they found is in P11's entry.
  A tester ran 93 random steps of kills, old and wiped folders, pauses and sends. None of about 12,300 balances jumped by over 12 MB, and restores matched. That tester found the changed tests stricter.
