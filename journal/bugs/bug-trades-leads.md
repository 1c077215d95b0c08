# trades leads 1 and 4: A standing order locks lot after lot, and a buyer's page hides what holds her up

**Fixed.**

An outside test found these by reading.

- **Lead 1: `sell --every` locks a new lot every 3 hours with an exchange that never pays.** A sale that is off no longer counted as under way. A standing order now passes over an exchange while it holds a lot that it failed to pay for. Waiting for that lot would have kept it from other exchanges too. Test: `on_anvil_an_exchange_that_never_pays_holds_one_lot_of_a_standing_order`.
- **Lead 4: a buyer's page never shows what holds a swap up.** It now does, in English only. Test: `on_anvil_a_user_with_no_credit_buys_some_through_the_page_and_gets_online`.

Three more were read, and neither run nor changed.

- **Lead 2: sellers can together exceed an exchange's budget.** From version 3 [their credit is back after 6 hours](bug-j60-declined-sale-and-history.md).
- **Lead 3: an exchange that changes its price and then loses its disk declines older paid orders.** It refunds them. It cannot tell such an order from one whose writer made the price up.
- **Lead 5: the gas that is kept for a claim ignores a rollup's data fee.** The reserve is about 8 times a claim's execution cost, so a data fee of over 7 times that cost could leave a claim unsent. No test chain here charges one.
