# wallet 6: After a killed reclaim, a gift that came back is listed as taken

**Fixed.**

- **Found by** an outside test.
- **How it showed.** The repeat said that none were back, and the history said for ever that it might yet take effect.
- **Cause.** Only a running client settled a redemption, and after 6 epochs nobody could.
- **Fix.** Commands settle each redemption whose gift is empty. Its transfer has a random name, so the ledger remembers it.
- **Tests.** `a_gift_that_a_killed_reclaim_took_is_listed_as_returned_however_late`.
- **What failed, and wrong guesses.** Settling every pending redemption would have let `history` move credit.
