# trades 1: An exchange with a full disk takes payments, and neither delivers nor refunds

**Fixed.**

- **Found by.** An outside test.
- **How it showed.** It kept its prices listed. Two paid purchases had no credit and no refund 7.5 hours later.
- **Cause.** The listing did not look at the disk, and a step whose swap could not be saved sent nothing.
- **Fix.** It withdraws its prices until 16 rounds, which reach every swap, have passed with no failure of the disk. Refunds, unlocks and take-backs promise nothing, so they are sent unsaved. A consent that cannot be saved no longer hides later letters.
- **Cost.** The disk is found full by the first write, which is usually an order. If its buyer pays within those seconds, and no room is made in 3 hours, she is refunded after 6.
- **Options that were rejected.** Exiting with status 1, as other nodes do, would refund nobody. A test write can succeed where a swap's fails, and each change of the offer costs a fee.
- **Tests.** `on_anvil_an_exchange_that_cannot_save_withdraws_its_prices_and_refunds_what_was_paid`.
