# handover 2: After a restart of the network, a restored wallet pays a version 2 id again

**Fixed** by [one confirmation](../old-payments.md): the wallet refuses until its owner gives it. What follows describes the earlier, partial fix, which is gone.

- **Found by** an outside test.
- **How it showed.** A payment with `--id` was made under version 2, the network was restarted with no loss, and the wallet was restored. The same command paid again, with status 0 and no question.
- **Cause.** [Known 3's guard](bug-known-3-restored-wallet-pays-twice.md) asks if the account has used a nonce that the history lacks. A restart raises every nonce to its era's number x 2^32, and the guard looked only from there on.
- **Fix.** It also looks in the log that has the history's first named payment. If there is none from before the restart, the ledger no longer shows how far the account had come, and a backup is just like a wallet that has done nothing since. So each id or list is then refused once, for a week after the old log's last block, and the message says why. A payment that the restart undid is repeated with no question. Since [copies 3](bug-copies-3-restart-hides-an-old-device.md), a key with a named payment of the last week is asked too.
- **Tests.** `a_restart_of_the_network_does_not_hide_that_a_restored_wallet_is_behind`, `a_gap_before_a_named_payment_outlasts_a_restart`, `an_id_with_no_name_that_a_restart_undid_is_paid_with_no_question`.
- **Cost.** On a network that was founded before version 3, that week's question also goes to keys that were never restored, and to new ones. Their scripts must run each such command twice. Keys with a stake or swaps are not asked, as before.
- **What is left.** A repeat after that week. Now a test of the refusal: `a_restart_of_over_a_week_ago_does_not_hide_that_a_restored_wallet_is_behind`.
- **Rejected.** With no end to the week, every new key would be asked for ever, and under version 2 about every id. Asking only histories that have an old payment would miss an empty backup and a bare key. A restart could carry each account's count into its new nonce, but that is a new rule of the ledger, which cannot help under version 2.
