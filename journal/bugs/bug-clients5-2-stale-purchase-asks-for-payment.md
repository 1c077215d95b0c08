# clients5 2: A purchase asks for payment hours after its deadline

**Fixed.**

- **Found by** an outside test of 30d6a837.
- **How it showed.** A repeated `buy --id --no-wait`, and a client that could not reach the ledger, said `awaiting_payment` 7 hours later.
- **Cause.** A report copied the saved stage, which moves only in a round that reaches the ledger.
- **Fix.** Every report of a customer's checks the time to pay, and says `awaiting_lock` ("Do not pay now") after it. The time is the ledger's, counted on by the machine's clock, so neither a wrong clock nor a suspension misleads it.
- **Tests.** `on_anvil_a_purchase_asks_for_no_payment_once_its_time_is_over_though_no_round_has_run`.
