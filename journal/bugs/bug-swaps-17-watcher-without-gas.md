# swaps 17: an exchange with no prices and no gas says that all is well

**Fixed.**

- **Found by.** An outside test.
- **How it showed.** It refunded nobody, and its `problem` was null.
- **Cause.** With no prices, it skipped the checks of its gas and its node.
- **Fix.** Every exchange makes them.
- **Tests.** `on_anvil_an_exchange_with_no_prices_says_that_it_lacks_gas`.
- **Cost.** Such an exchange is unhealthy until it has gas.
