# W15: "Nothing was changed" is said of a transfer that ran, or that still can

**Fixed.**

- **How it showed.** A validator kept a transfer that was refused for want of credit, and ran it after a top-up (K6). A command that slept for over 6 epochs was told `TxExpired` about one that had run (P2).
- **Cause.** Every certified refusal was taken to mean that the transaction never ran and never could. Only `WrongNonce`, with a later nonce, means that.
- **Fix.** `Orders`, in `app/src/wallet/account_tx.rs`, through which every command's payment, gift, stake and vote goes. A transfer that the certified balance does not cover is never signed, and only then is it said that nothing was changed. Any other refusal leaves the transaction pending, and says until when. `TxExpired` means unknown.
- **Tests.** `a_transfer_that_was_said_to_have_changed_nothing_never_runs`, `a_refused_transfer_that_a_validator_runs_later_is_not_paid_again`, `a_send_that_was_suspended_*`. The first changed: it replayed the validator's first copy, and now replays all of its copies, since there may be none. Its assertion is the same. The outside check `paused_send` passes.
- **Cost.** None beyond W4's. The ledger's rule is unchanged.
- **Tries at breaking it.** Read only: no way was found to sign a transfer and then say that nothing was changed. The changed test is as strict. It replays
  nothing now, but if the first try signed anything, that would be replayed and paid twice, since the second has no history.
