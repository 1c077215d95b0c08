# trades 3: A relay's page pays twice for one invitation

**Fixed.**

- **Found by.** An outside test.
- **How it showed.** The ledger halted as the transfer was sent. She asked again afterwards, and paid 4 GB for an invitation of 2 GB.
- **Cause.** The page's request claimed to keep its id, but each rendering of the form has a new one.
- **Fix.** The form takes over an equal gift whose link was never shown, as commands and the client's page do.
- **Cost.** It waits its turn behind a command that is making gifts.
- **Options that were rejected.** That alone would make a reload pay again after a takeover, since the gift is under the earlier id. The page remembers which that was.
- **Tests.** `a_relays_page_shows_a_gift_whose_link_nobody_saw_and_pays_for_no_other`.
