# trades 8: `wallet sell` cannot use credit that a running client has in notes

**Fixed.**

- **Found by.** An outside test.
- **How it showed.** With 4.9 GB, a sale of 4.8 GB was refused, even after `collect`. Once, notes were bought between the check and the lock, and the sale hung.
- **Cause.** A sale went round the key's owner, which alone can put notes back.
- **Fix.** If the account is short, the owner is asked to, before the order and before each try of the lock. As with a transfer, purses take `collect` first, since emptying them can link them to the account.
- **Cost.** One more read of the account for each lock.
- **Options that were rejected.** Asking once, in the command, would leave the hang, since the client buys notes again within seconds.
- **Tests.** `on_anvil_a_sale_takes_back_credit_that_went_into_notes_before_its_order_or_its_lock`, `on_anvil_a_user_sells_credit_that_her_running_client_has_in_notes`.
