# W4: `send-list`, interrupted and resumed as it advises, pays a line twice

**Fixed.**

- **How it showed.** After Ctrl-C, a kill or a lost answer, the next run named every line as sent but the one that was on its way. Also K5 and P1.
- **Cause.** A payment was recorded only after its answer.
- **Fix.** `Orders`, in `app/src/wallet/account_tx.rs`, through which every command's payment, gift, stake and vote goes. The signed transaction is synced to the history first, and ends as done, not done or unknown. A later command asks the ledger how it ended, without making it run. The same request sends the same transaction again, and any other signs with the same nonce, so at most one runs.
- **Tests.** `a_list_that_was_killed_*`, `a_list_that_is_resumed_too_late_*`, `a_send_that_is_repeated_after_a_kill_*`, `another_payment_takes_the_place_*` and `nothing_is_sent_that_could_not_be_recorded`, each with a forced order. The outside checks `interrupted_list` and `list_twice` pass.
- **Cost.** One more sync for each payment. A key whose folder cannot be written cannot pay. The history's lines gain `outcome` and `order`. After 6 epochs the ledger cannot say how a transaction ended, so its line is named as doubtful and a person must ask the payee.
- **Tries at breaking it.** Run: equal lines were all named as sent when one was, which is [N8](bug-n8-equal-lines.md). Read only: a reordered list, a client
  that takes the nonce, and a transaction that runs between two reads; none pays twice. A list that is resumed after over a day is past the documented guard,
  and its paid lines are not named.
