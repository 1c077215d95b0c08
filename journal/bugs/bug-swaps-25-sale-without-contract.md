# swaps 25: a sale on a chain with no contract locks credit for weeks

**Fixed.**

- **Found by.** An outside test.
- **How it showed.** After 40 hours the credit was still locked.
- **Cause.** Nothing asked for the contract, and without it no vault could be read, so the sale could not end.
- **Fix.** Such a sale is refused. Where there is no contract, a vault reads as empty. The node's chain id is checked in each round, so that another chain is not believed to be empty.
- **Tests.** `on_anvil_with_no_contract_a_sale_is_refused_and_one_that_was_begun_comes_back`, `on_anvil_a_node_that_comes_back_on_another_chain_is_not_believed`.
- **Cost.** One more request in each round.
