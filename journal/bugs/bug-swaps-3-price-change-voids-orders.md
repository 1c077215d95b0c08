# swaps 3 and 24: a wallet asks for a payment that will not be honoured

**Fixed.**

- **Found by.** An outside test.
- **How it showed.** An exchange restarted with a higher price (3), or sold its credit to someone else (24). The wallet still said to pay, and the money waited for 6 hours.
- **Cause.** That an order was covered by the offer was kept only in memory. The wallet read the board only when it ordered.
- **Fix.** An exchange saves each order with that fact, and judges unread letters by the prices that were on the board. A wallet with an unpaid purchase reads the board in every fourth round, and says "Do not pay now" while the offer or the credit does not cover it.
- **Tests.** `on_anvil_an_order_keeps_its_price_when_the_exchange_restarts_with_a_higher_one`, `on_anvil_a_buyer_is_not_asked_to_pay_for_credit_that_has_been_sold_meanwhile`.
- **Cost.** One file for each order. After a rise in price the wallet says not to pay, though this exchange would still honour the order. Two buyers who pay at the same moment can still exceed the credit, and one is refunded.
- **What failed, and wrong guesses.** The outside script for 3 passes as soon as the wallet stops asking. A copy that pays regardless showed that the credit comes too.
