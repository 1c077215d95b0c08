# swaps 11: `swaps --secret` does nothing if the exchange has used the hash before

**Fixed.**

- **Found by.** An outside test.
- **How it showed.** It exited with 0, and the second purchase's lock stayed shut.
- **Cause.** It took the oldest lock with that hash, even one that had ended.
- **Fix.** It opens every one, and fails if the newest has been taken back.
- **Tests.** `on_anvil_a_secret_opens_every_purchase_that_has_its_hash`.
- **Cost.** None.
