# swaps 18: an exchange whose node serves few blocks of logs carries no claim

**Fixed.**

- **Found by.** An outside test.
- **How it showed.** With a limit of 100 blocks, it asked for the same 500 for ever.
- **Cause.** The range was fixed. The search also began by finding an old block, which a node may have pruned.
- **Fix.** The range halves at a refusal, and grows by one at an answer. New blocks are read forwards, and a week of old ones backwards. The last 64 are read again, for a node that lags.
- **Tests.** `on_anvil_claims_are_carried_by_a_node_that_limits_its_logs_and_has_pruned_old_blocks`, `on_anvil_a_claim_that_a_lagging_node_left_out_of_its_logs_is_carried_all_the_same`.
- **Cost.** More requests after each start.
- **What failed, and wrong guesses.** The outside script sometimes passed without the fix, since the exchange also found the order in a mailbox. The tests empty the board first.
