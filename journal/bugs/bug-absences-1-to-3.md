# absences 1 to 3: Three mistakes in the fixes of trades 2, 3 and 5

**Fixed.**

An outside test of those fixes found them.

- **1: a relay's page gives two people one gift.** [Our fix](bug-trades-3-relays-page-gives-twice.md) caused it. A form that had failed in a halt kept its request's id after another form or a command took that gift over, so its reload showed the same link. A form now asks under a random id, and the page remembers a request for it only once the gift is paid for. That is noted before the acknowledgement, so a second click cannot fall between the two. Test: `a_form_that_was_cut_short_does_not_show_the_gift_that_another_has_taken_over`.
- **2: a correction calls off only one of two equal sales.** The command never makes two, but [the page](bug-trades-2-corrected-address.md) can. All are now called off, and each that cannot be is named. Test: `on_anvil_a_correction_calls_off_every_equal_sale_to_the_first_address`.
- **3: an exchange that was never sent the order is blamed.** A seller posts it a round after her lock, and may stop in between. A payment now [counts as missed](bug-trades-5-absent-seller-blames-exchange.md) only once she has posted. That costs one more save for each sale. Test: `on_anvil_a_seller_avoids_the_best_exchange_only_if_she_saw_that_it_did_not_pay`.
