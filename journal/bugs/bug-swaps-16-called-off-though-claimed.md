# swaps 16 and 23: a purchase whose tokens were claimed is shown as called off

**Fixed.**

- **Found by.** An outside test.
- **How it showed.** It did after the exchange was killed just after its claim (16), and after the buyer was away for 9 days (23).
- **Cause.** A buyer with no node took the deadline, or a lock that the ledger had forgotten, for proof that nothing was claimed.
- **Fix.** Once she has consented, such a purchase is `unknown`, with what to look at and how to use `--secret`.
- **Tests.** `on_anvil_a_buyer_who_cannot_tell_whether_her_tokens_were_claimed_is_told_so`.
- **Cost.** The JSON has one more stage.
