# pay 14: `relay status` counts pay that was taken back as earned

**Fixed.**

- **Found by** an outside test.
- **How it showed.** It said "earned 4.9 MB", with 40 B in the account.
- **Cause.** It showed the sum of the payouts, which `returned_bytes` does not lower.
- **Fix.** The statement has `kept`, which the command and the page show as earned, and which is a metric too. Its running sum now ends there.
- **Tests.** `pay_that_went_back_to_a_prober_is_not_shown_as_earned`.
- **Rejected.** Lowering the field `earned`. Programs check it against the ledger's rows, and as a counter it must not fall.
- **Cost.** None.
