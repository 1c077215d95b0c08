# J88: A false network file takes a wallet's credit

**Partly fixed.**

- **Found by** an outside reading of this journal.
- **How it showed.** A stranger's file claimed to be the real network after a restart. Its ledger said that each channel was nearly spent, and the wallet signed on from there. Those receipts were valid on the real ledger.
- **Cause.** A wallet resumed a channel from the ledger's word, and a file can name any ledger.
- **Fix.** Where a genesis has predecessors, or an era lacks its proof, a channel resumes only from a total that its own key has signed: one in the file `totals`, or a receipt that the relay shows. If the ledger alone says more, the channel is released. So the stranger is paid only for what it delivers.
- **Tests.** `a_false_network_file_cannot_spend_a_restored_wallets_real_credit`.
- **Cost.** On an honest network that was restarted with too few approvals, a channel whose receipts both ends have lost is closed, and the next costs 1 MB.
- **Rejected, and wrong guesses.** Signing receipts for one log would stop this too, but a restart would then void what relays have earned. The record's totals could not serve, since they mix the wallet's own with the ledger's.
- **What is left.** No fix is possible for what a user asks for on the file's word. A restart with too few approvals has no proof, so its file cannot be told from a false one, whose ledger can say that a payment failed, or that bought credit has come. It can also waste fees.
