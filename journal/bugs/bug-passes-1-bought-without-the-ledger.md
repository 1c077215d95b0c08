# passes 1: A client that cannot reach the ledger orders a pass that it does not need

**Fixed.**

- **Found by** running `a_client_that_was_off_for_over_a_day_asks_its_passes_before_it_would_buy` on 120 seeds. It failed on 37, 57 and 63.
- **Cause.** A client asks its newest pass again, for nothing, and buys another if that shows no new relay. It took "no validator could be reached" for such an answer. On seed 37 the ledger was out of reach for the first 2 s of the second start, and a client with no path may buy one pass at once.
- **Fix.** It buys no pass until the ledger has answered the free question. An order could not have run any sooner. Nor does it buy one for 10 s after an opening that had no answer, unless it is on a detour or a later opening has one.
- **Wrong guess.** We thought that the first rule was enough, and seed 15 then failed. The ledger was back, and a connected relay was only waiting out the pause before its next opening. The pool calls that an urgent need of relays.
- **Test.** The same one, which now passes on all 120.
