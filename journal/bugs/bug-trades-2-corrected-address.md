# trades 2: A corrected address still pays the wrong one, on a relay's page and with `sell --every`

**Fixed.**

- **Found by.** An outside test.
- **How it showed.** The page made both sales. `sell --every` named the new address while 11 GB went on to pay the old one.
- **Cause.** [Only a plain `wallet sell`](bug-swaps-5-sale-to-old-address.md) could be called off. These two use random ids, which were taken for names.
- **Fix.** A sale records what began it. The page corrects as the command does. A standing order's new address calls off that order's sales. Both say so, or name the address that a sale still pays.
- **Cost.** The page cannot run two sales of one amount to different addresses at once. A command that has only the key, where the relay keeps its swaps elsewhere, sees no sale: the relay calls it off when it next reads the order, within half an epoch, if it still can.
- **Options that were rejected.** Calling off every sale to another address needs no record, but would undo one that was made on purpose. A browser can send the mistyped form again, which must not correct the correction.
- **Tests.** `on_anvil_an_address_that_is_mended_on_a_relays_page_is_paid_and_the_first_is_not`, `on_anvil_a_standing_orders_new_address_calls_its_sale_off_or_says_that_it_is_too_late`, `on_anvil_a_standing_order_calls_off_no_sale_but_its_own`.
