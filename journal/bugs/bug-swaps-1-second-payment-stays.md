# swaps 1: a second payment of one purchase stays in the vault

**Fixed.**

- **Found by.** An outside test.
- **How it showed.** A buyer paid twice. The second payment was still in the vault after 8 hours, and no refund transaction was shown.
- **Cause.** Both sides stopped looking at the vault once the swap had ended.
- **Fix.** An exchange looks at every order's vault for 4 weeks, at pauses of 10 minutes or an eighth of the time since the deadline, and reopens the swap if there are tokens. A finished purchase has its refund transaction too.
- **Tests.** `on_anvil_a_second_payment_of_a_finished_purchase_goes_back_even_days_later`.
- **Cost.** About 90 more reads of the chain for each order.
