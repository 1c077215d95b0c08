# trades 6: A seller's stuck node gives no warning

**Fixed.**

- **Found by.** An outside test.
- **How it showed.** With her node 2.5 hours behind, she was told that the exchange had yet to pay, and the sale lapsed.
- **Cause.** The node's age was checked only as a sale began.
- **Fix.** Each round reports a newest block that is 10 minutes older than the ledger's.
- **Cost.** None: both times were read already.
- **Tests.** `on_anvil_a_seller_is_told_that_her_node_has_stopped_following_the_chain`.
