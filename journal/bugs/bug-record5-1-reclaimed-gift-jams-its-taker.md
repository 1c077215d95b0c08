# record5 1: A gift that is reclaimed while it is being redeemed jams its taker's commands

**Fixed.**

- **Found by** an outside test.
- **How it showed.** `wallet redeem` took 20 s and said "that costs 50.0 MB, and there is only 0 B", and not that the gift was spent. That wallet's `gifts list` and `gifts reclaim` then failed with the same words, by reading for 6 epochs. No credit was lost.
- **Cause.** A reclaim empties the gift's account and takes no nonce. Validators turn away what such an account sends, with no certificate, so the taker's saved transfer stayed in doubt until it expired.
- **Fix.** A certified reading that shows the account empty, and the transfer's nonce unused, ends it. If somebody pays that account again and the transfer then runs, the taker only gains.
- **Tests.** `a_gift_that_is_reclaimed_while_it_is_being_taken_is_called_spent_and_jams_nothing`.
- **Cost.** None.
- **Rejected.** Asking whether the transfer ran works only from version 3. The nonce says so under both.
