# swaps 8: failed sends raise a claim's gas price beyond the balance

**Fixed.**

- **Found by.** An outside test.
- **How it showed.** After 25 s of errors, every try failed with "Insufficient funds", and the buyer took both halves.
- **Cause.** Every failed send counted as an offer to outbid, and nothing capped the price by the balance.
- **Fix.** A send that got no answer raises nothing. The price is capped by what the balance pays, and by this claim's share of it.
- **Tests.** `on_anvil_failed_sends_never_raise_the_price_of_gas_beyond_the_balance`.
- **Cost.** None.
