# stakes 3: A client that was restored before the upgrade pays an id again

**Fixed** by [one confirmation](../old-payments.md): the wallet refuses until its owner gives it. What follows describes the earlier, partial fix, which is gone.

- **Found by** an outside test.
- **How it showed.** Under version 2, a backup ran once under c20f3a7e. After the upgrade, `send --id` paid a second time, unasked.
- **Cause.** [Known 3's fix](bug-known-3-restored-wallet-pays-twice.md) takes every nonce that an earlier release's record has seen as explained.
- **Fix.** A folder that was restored from the phrase has a mark, and now vouches for no nonce.
- **Tests.** `a_phrase_that_an_earlier_release_restored_asks_before_it_pays_an_id`. Now a test of the refusal: `a_backup_that_an_earlier_release_has_run_on_asks_before_it_pays_an_id`.
- **Rejected, and wrong guesses.** The memo counts notes, and not withdrawals, so it cannot say how many nonces those took. Trusting no old record would refuse each id of every upgraded client once, and break its scripts.
- **What is left.** A backup has no mark, and the earlier release kept no trace of which nonces were its own.
