# swaps 14 and review 7: refunds beyond 100 a day are forgotten, and dust uses them up

**Fixed.**

- **Found by.** An outside test, and an outside review.
- **How it showed.** The 101st buyer of a dead exchange was never refunded (14). 100 orders for one unit each would do the same, and a refund that the token refuses kept its swap open for ever (review 7).
- **Cause.** An order was removed before the quota was asked. Dust was 1% of a size that the order's writer chose.
- **Fix.** An order over the quota waits for room. An exchange's own customers have no quota, and dust has its own, of 10. A refund that the token refuses ends its swap, and is tried at later looks.
- **Tests.** `refunds_beyond_a_days_100_are_made_on_the_next_days`, `dust_in_many_tiny_orders_costs_little_gas_and_delays_no_real_refund`, `an_exchange_refunds_all_its_own_customers_short_payments_however_dear_the_token`, `on_anvil_a_refund_that_the_token_refuses_holds_nothing_up_and_is_tried_again_later`.
- **Cost.** The quotas are in memory, so a restart renews them.
- **What failed, and wrong guesses.** The first floor for dust, 0.0001 tokens, applied to every order. With a dear token, such as wrapped ether, that made whole purchases dust. It now applies only to orders that the exchange's offer does not cover.
