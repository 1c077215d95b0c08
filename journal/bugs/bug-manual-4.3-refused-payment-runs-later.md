# manual 4.3: A refused payment can still run later

**Fixed.**

- **Found by** an outside reading of the source.
- **How it showed.** A transfer that was refused for want of credit kept its nonce. Whoever had a copy could have it run after a top-up. The wallet left it pending, so its `--id` could not be used for a corrected amount.
- **Fix.** From version 3, a transfer or a lock that the ledger refuses for want of credit uses up its nonce. The wallet then says that nothing was changed.
- **Tests.** `a_refused_transfer_does_not_run_when_it_is_sent_again_later`, `a_send_that_the_ledger_refuses_for_its_fee_is_over_and_its_id_is_free`.
- **The fix's own bug.** Emptying a purse tries the whole balance first, and then signed the smaller transfer with the same nonce. No test had such a purse: `an_account_that_a_free_transfer_has_funded_is_emptied_for_a_fee`.
- **Cost.** A dishonest validator that lets such a transfer from an unknown account into the log makes the ledger keep that account for 7 epochs.
- **Rejected, and wrong guesses.** Every refusal could use its nonce. But the others move credit only between a key's own account, notes and stakes, and a relay that waits for its stake would keep taking the nonce from its owner's commands. A validator's uncertified refusal cannot be final, so the wallet still calls that pending.
