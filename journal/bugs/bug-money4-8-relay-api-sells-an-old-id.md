# money4 8: A relay's `POST /v1/sell` sells an old id again

**Fixed.**

- **Found by** an outside test of 30d6a837.
- **How it showed.** On a network from before version 3, a restored relay sold 1 GB as `march` a second time, with no confirmation.
- **Cause.** Only the command checked the history, before it called the swaps' code.
- **Fix.** The check is part of beginning a sale under an id. Commands, clients and relays tie their swaps to the wallet by one function, `owner::with_wallet`. An id that the folder knows is now reported without the confirmation, as for `send`.
- **Tests.** `a_relay_sells_under_no_new_id_until_its_history_is_confirmed`.
