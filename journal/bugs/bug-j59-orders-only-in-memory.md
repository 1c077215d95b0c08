# J59: other exchanges forget a buyer's order when they restart, or in a flood

**Partly fixed.**

- **Found by.** An outside reading of this journal.
- **How it showed.** If she loses her folder and her own exchange is gone, nobody knows the terms that refund her vault.
- **Cause.** Orders were kept only in memory, in a table of fixed size.
- **Fix.** Every order is saved. One whose vault has been seen paid is never pushed out.
- **Tests.** `on_anvil_an_exchange_that_restarts_still_refunds_an_order_that_nobody_else_remembers`, `orders_that_are_paid_after_a_flood_and_never_posted_again_are_refunded`.
- **Cost.** Up to 16,384 small files for unpaid orders. The second test is expected to fail: a flood can still push out an order before its payment is seen.
- **What failed, and wrong guesses.** Until it is paid, nothing tells her order from a flood's, and a buyer with no credit cannot be charged for a place. Dropping the oldest would let a flood choose its victims, so a random one goes.
