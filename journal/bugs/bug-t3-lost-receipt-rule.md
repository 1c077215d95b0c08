# T3: The rewritten `LostReceipt` rule misses two losses that the old one caught

**Fixed.**

- **How it showed.** A receipt was first paid in epoch 8, its channel was gone in epoch 9, and nothing was reported, if long before the relay had sent a request to close that was lost, or the client had signed for the whole deposit.
- **Cause.** The checker dated a closing from that request or that signature, and ignored the payouts. `EarlyRefund` took a deposit that was signed for as one that was saved.
- **Fix.** Both rules now ask `promises/closing.rs`. A closing is no earlier than the first epoch in which the relay's rows have room for the channel's last total, beyond what was acknowledged on its other channels.
  A channel that the log called closed with less than its deposit was not spent.
- **Tests.** `a_channel_that_took_a_receipt_long_after_a_lost_request_to_close_may_not_go_at_once`, `an_open_channel_may_not_go_because_its_client_has_signed_the_whole_deposit`, and for the other side `a_channel_may_go_on_time_after_a_closing_that_only_the_payouts_show`.
- **Cost.** None. Rows are for a whole relay, so lost answers on its other channels loosen the bound.
- **Tries at breaking it.** Read only, against each way in which the ledger closes a channel. No lawful closing is reported. Its two tests are as they were before the fix.
