# trades 5: A seller's own absence is held against the best exchange

**Fixed.**

- **Found by.** An outside test.
- **How it showed.** She was away from before its payment until after its refund. Her next sale went elsewhere, at half the price.
- **Cause.** A payment that she never saw counted as never made.
- **Fix.** It counts only if she saw the vault open and unpaid after the last moment to pay, with her credit locked.
- **Cost.** An exchange that fails an absent seller only loses ties.
- **Options that were rejected.** Excusing a vault that is first seen closed would still blame the exchange for a node that is stuck.
- **Tests.** `on_anvil_a_seller_avoids_the_best_exchange_only_if_she_saw_that_it_did_not_pay`.
