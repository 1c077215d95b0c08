# J36: An overloaded or unmeasured relay loses the pay that its caps never cover

**Fixed** in version 4, which [never burns held pay](../held-pay.md). Three earlier fixes each broke a promise. Their expected failures are now plain tests, and the second asks for payment in the end, under the published caps.

- **Found by** a reading of [the journal](../catch-up.md).
- **How it showed.** Overloaded relays scored 0.2 to 1.7 Mbps where they delivered 2 ([J38](bug-j38-honest-scores-read-low.md)). A relay whose score is withheld in a long epoch, while most others are scored, gets no cap for those hours. Either loses its held pay if it leaves before spare cap has covered it.
- **Cause.** Only a score makes cap, and a relay that has left gets none.
- **First try: give the hours to the relay's own next score.** It needed no new field in a row, though we had thought so. But `the_promises_hold_after_every_step` failed at once with "paid over the cap": a relay's pay could pass the sum of its published caps. That promise is what bounds a relay that signs for itself, so it stayed, and the rule went.
- **Second try (dc9c0af5): hand on the hours that no scored relay needs.** The long epoch kept only the length that paid every scored relay, so every cap was still a published score times a published length. All tests passed. An outside test (relays 1) then showed a scored relay that claimed late, seemed to need nothing, and lost 24 MB of cap by being down in the next epoch. The ledger cannot know what is still unclaimed, so it was undone.
- **Not built.** Paying by receipts, or never burning and paying on leaving, lets a relay sign its own pay past any cap. A cap from the last score pays a relay that has gone dark.
- **Left to try.** The first rule, with the handed hours published in the row and the promise reworded to count them.
- **Tests.** `a_scored_relay_that_claims_late_keeps_an_outages_cap_though_an_unscored_one_is_owed_pay` guards against the second try.
  `a_relay_that_probers_missed_in_an_outage_and_that_soon_leaves_is_paid_when_it_returns` failed under both tries too. By reading, its relay is never scored before it leaves, so it is paid only once it bonds again.
- **A third try, undone.** The time that an outage added to an epoch went to a withheld relay's next score, once, within `cap_epochs`. Our own checker and model were given the new term, so they passed.
  An outside check of the promises was not, and failed on both of its seeds: a relay's pay passed the sum of its rows' scores times their epochs' lengths. Anyone can audit that sum, and released programs do, so it stays the limit.
  Its test asked for the whole backlog at the next score. It is now `a_relay_that_is_missed_in_an_outage_beside_a_full_one_is_paid_for_it_under_its_next_caps`, which takes four.
