# W16: Two equal sends at once both say "Sent", and one is paid

**Fixed.**

- **How it showed.** Two `wallet send`s of one amount to one payee were started together.
- **Cause.** Both read the same nonce and signed the same bytes, and the ledger answered the second as a repeat.
- **Fix.** `Orders`, in `app/src/wallet/account_tx.rs`, through which every command's payment, gift, stake and vote goes. It holds a lock beside the key from before the nonce is read until the outcome is recorded. A list holds it throughout.
- **Tests.** `two_equal_sends_at_once_are_both_paid`, which forces both reads to come first. The outside check `two_sends_at_once` passes.
- **Cost.** A command waits up to 10 minutes for another, and then fails having sent nothing.
- **Tries at breaking it.** Read only. The lock covers the page's gifts too, and a client signs only withdrawals with that key. Two copies of the key file
  do not share the lock, which was [N71](bug-n71-equal-sends-from-two-copies.md).
