# N35: A balance leaves out credit that is moving between the account and notes

**Open.** While the ledger is slow or an answer is lost, a running client can show a withdrawal's worth too little, about 270 MB, until it next hears from the ledger; nothing is lost.

- **How it showed.** In the outside check, seed 27201 at 9db95d9. A client that had just read its wallet back, from validators that were short of CPU, showed 271,581,184 too little for 2 s.
  So the fix of [P11](bug-p11-stale-balance.md) was incomplete.
- **Cause.** `WalletRecord::balance` adds up parts that were learnt at different times. A read of the account shows a withdrawal at once, and its notes count only when its own answer has come. The test shows that.
  In the record the account then rose by the missing amount, so there it was a deposit that the account's reading lacked. That order was not reproduced. By reading, `read_back` asks for the account first and for spent notes later, and not for the account again.
- **Fix.** Not tried yet. The best lead is for `known_balance` to give none while the account's nonce has passed an unanswered order, and for a recovery to end by reading the account.
- **Tests.** `a_balance_counts_a_withdrawal_whose_answer_has_not_come`, expected to fail.
- **Cost.** None.
- **Tries at breaking it.** None yet.
