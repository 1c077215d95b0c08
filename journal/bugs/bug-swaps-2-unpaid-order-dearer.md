# swaps 2: an unpaid order sends later purchases to a dearer exchange

**Fixed.**

- **Found by.** An outside test.
- **How it showed.** After one order that she never paid, a buyer's purchases cost 10 times as much, for ever.
- **Cause.** Any swap that was not made counted as the exchange's fault, and that outranked the price.
- **Fix.** It is the exchange's fault only if the wallet knows that the customer did her part: she locked, she consented, or her node showed the vault paid. That counts for a week.
- **Tests.** `on_anvil_a_wallet_avoids_the_cheapest_exchange_only_if_it_has_failed_a_paid_order`.
- **Cost.** A buyer with no node, whose exchange ignored her payment, gets the same exchange again if it is the cheapest. It loses ties, and `wallet buy` tells her before she pays.
- **What failed, and wrong guesses.** We looked for a way to keep the old sentence, that a wallet always prefers another exchange to one that did not honour its price. With no node, a wallet sees exactly the same whether she did not pay or the exchange ignored her payment, so no rule serves both. Another exchange could report the payment, but gains by lying. A withdrawn offer is no evidence, since every restart withdraws one.
