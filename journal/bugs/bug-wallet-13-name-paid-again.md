# wallet 13: A name is paid for again from a second machine

**Fixed.**

- **Found by** an outside test.
- **How it showed.** The same named invitations cost 52 MB in new passes. A name with 1,024 gifts could be extended to 2,000.
- **Cause.** Only a file had the relays. The ledger could not tell a whole campaign of one batch from the first batch of a longer one.
- **Fix.** Paid invitations whose relays are not in this file are refused, with the advice to refresh them. The last batch is paid first, so a name that has batches and lacks an order's last one belongs to another order.
- **Tests.** `a_name_costs_nothing_more_on_a_second_machine`.
- **Cost.** One more round trip for over 1,024 gifts.
- **What failed, and wrong guesses.** Refusing every name that the file lacks would have kept a restored wallet from printing its own links.
- **The fix's own bug.** A tester found that the last release's unfinished campaigns, which were paid in order, could not be finished elsewhere. The rule on the last batch now holds from version 3, so a name can still be extended at version 2. The refusal says how many are paid.
