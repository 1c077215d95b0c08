# orders 1: A flood of orders takes an exchange's disk without limit

**Partly fixed.**

- **Found by** a reading of the fix of J59, which caused it.
- **How it showed.** One core wrote 400 MB of orders a day, and each was kept for 4 weeks. An exchange with a full disk cannot save its swaps.
- **Fix.** The overflow holds 1,048,576 orders, about 300 MB. At 3/4 of that the exchange withdraws its prices and says why, so nobody is told to pay for an order that it cannot keep. It then drops orders whose vaults it sees empty a day after their deadlines, and trades again at half.
- **Tests.** `a_flood_stops_trading_well_before_orders_are_turned_away_and_costs_no_earlier_one`.
- **Cost.** 13 hours of one core close every exchange of a token for 3 days or more. Meanwhile a payment that is over a day late is refunded only if its buyer still has her folder. Expected to fail: `an_exchange_trades_again_once_a_floods_orders_have_lapsed_unpaid`.
- **Rejected, and wrong guesses.** Dropping unread orders at the limit would keep trade going, but is J59 again. One threshold for both stopping and resuming would change the offer, for a fee, with every page.
- **Why the rest stays.** This was reasoned, and not built. Dropping an empty vault's order at its deadline would pass that test, but strand the late payment of a buyer who has lost her folder. Nor would it reopen a real exchange soon: at 4 looks in 2 s, seeing 262,144 vaults empty takes 36 hours. An order cannot cost credit, since a buyer has none. So a long flood forces a choice between stopping and forgetting, and stopping loses nobody's money.
