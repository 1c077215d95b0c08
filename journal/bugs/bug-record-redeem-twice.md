# `wallet redeem`, run again, called the wallet's own gift spent

**Fixed.**

- **Found by** an outside test under load, in 3 runs of 3.
- **How it showed.** The second run exited with 1, and said to ask for a new gift. A script whose first run was killed could not tell its own success from another's taking.
- **Cause.** The wallet answered "already mine" with zero, and the command turned that into `SpentGift`. The page, the JSON and the library did not.
- **Fix.** The command succeeds, with `{"amount": 0, "is_repeat": true}`. The amount is 0 so that a script which adds amounts up counts each gift once.
- **Of the same kind.** A restored wallet or a second device has no record of the gift, and was also told to ask for a new one. A redemption's transfer had a random name, and now has one that follows from the taker's key and the gift. A wallet that finds a gift empty asks the ledger for that name, which costs one query. A newcomer's first withdrawal takes her gift with no transfer. We first thought that it left no trace, but the account's memo names that gift.
- **What is left.** Earlier releases chose random names, so a gift that one of them took by a transfer is still called spent after a restore.
- **Tests.** `a_gift_is_not_called_spent_to_the_wallet_that_took_it_before_a_restore`, `a_wiped_wallet_that_retries_its_gift_does_not_count_the_notes_that_it_once_spent`, and the first test of `end_to_end/user.rs`.
