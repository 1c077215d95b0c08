# money4 1: After `confirm-history`, a key can lock no credit

**Fixed.**

- **Found by** an outside test of 30d6a837.
- **How it showed.** A sale stayed at "Locking the credit" for ever. An exchange whose key had confirmed took buyers' tokens, and never delivered.
- **Cause.** The confirmation has the ledger refuse the key's unnamed payments, and the swap driver named a lock only for `sell --id`.
- **Fix.** Every lock has a name. A customer's first is named after her order, as before. Any other is named after its terms, which the ledger would not lock twice anyway. Keys that were spoilt work again. No other code signs an unnamed payment with the account's key.
- **Tests.** `on_anvil_keys_that_may_make_no_unnamed_payment_still_buy_and_sell`.
- **Cost.** The ledger keeps two digests for ever for each swap, as it does for each transfer.
