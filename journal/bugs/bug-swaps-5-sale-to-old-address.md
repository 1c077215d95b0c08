# swaps 5: `wallet sell` with a corrected `--to` pays the old address

**Fixed.**

- **Found by.** An outside test.
- **How it showed.** The command went on with the earlier sale, and said that the tokens were at her address.
- **Cause.** Two sales counted as the same if their amounts were.
- **Fix.** The address, token, exchange and price must match too. Another address calls the first sale off, unless it has an id or its preimage may have left. Any other difference is refused, with the first address named.
- **Tests.** `on_anvil_a_corrected_address_is_paid_and_the_first_is_not_though_its_vault_is_full`, `on_anvil_a_correction_that_comes_after_the_claim_is_refused_and_names_the_first_address`.
- **Cost.** If the first sale has locked its credit, that is back only after 30 hours.
- **What failed, and wrong guesses.** A refusal alone is not enough: the relay would still finish the sale to the wrong address.
