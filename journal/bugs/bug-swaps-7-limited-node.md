# swaps 7 and review 3: swaps stall behind a node that limits its rate or prunes

**Fixed.**

- **Found by.** An outside test, and an outside review.
- **How it showed.** At 15 requests a second, none of 20 paid purchases was made (7). When the node had pruned the final block's state, a revealed claim was not sent again (review 3).
- **Cause.** A round's reads used up the allowance just before its sends, and nothing was tried again. One failed read blanked the whole view.
- **Fix.** A call that is over the limit is tried again, one at a time, with growing pauses. Each vault, and its final state, can be missing by itself. Claims go first, and a revealed one needs only the nonce to be read. What was read in the newest block counts as final once a final block has that hash.
- **Tests.** `on_anvil_both_kinds_of_swap_are_made_behind_a_node_that_limits_its_rate_and_prunes`, `on_anvil_a_lost_claim_is_sent_again_whichever_read_fails`.
- **Cost.** A call can wait for about 28 s. Behind a node that prunes there is one more file, `readings`.
- **What failed, and wrong guesses.** Those readings were first kept in memory. The test, whose seller starts afresh for each round, never ended, and nor would a sale that is driven by `wallet swaps`. They are now saved, and the test is unchanged.
