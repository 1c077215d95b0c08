# swaps 22: an exchange that stops just after listing leaves its prices up

**Fixed.**

- **Found by.** An outside test.
- **How it showed.** It exited with 0, and the prices stayed on the board.
- **Cause.** It withdrew only prices that it had read back.
- **Fix.** It withdraws if it has sent any, and otherwise asks the board. So does one that starts while its node is down. A node must fail for 20 s before prices are withdrawn, since each change costs a fee.
- **Tests.** `on_anvil_an_exchange_withdraws_prices_that_it_has_not_seen_on_the_board`, `on_anvil_a_flaky_node_costs_an_exchange_no_fees`.
- **Cost.** None.
