# J36: An overloaded or unmeasured relay loses the pay that its caps never cover

**Partly fixed.** An outage's hours are paid at the relay's next score. A relay that leaves with no such score still loses its held pay.

- **Found by** a reading of [the journal](../catch-up.md).
- **How it showed.** Overloaded relays scored 0.2 to 1.7 Mbps where they delivered 2 ([J38](bug-j38-honest-scores-read-low.md)). A relay whose score is withheld in a long epoch, while most others are scored, gets no cap for those hours. Either loses its held pay if it leaves before spare cap has covered it.
- **Cause.** Only a score makes cap, and a relay that has left gets none.
- **First try: give the hours to the relay's own next score.** It needed no new field in a row, though we had thought so. But `the_promises_hold_after_every_step` failed at once with "paid over the cap": a relay's pay could pass the sum of its published caps. That promise is what bounds a relay that signs for itself, so it stayed, and the rule went.
- **Second try (dc9c0af5): hand on the hours that no scored relay needs.** The long epoch kept only the length that paid every scored relay, so every cap was still a published score times a published length. All tests passed. An outside test (relays 1) then showed a scored relay that claimed late, seemed to need nothing, and lost 24 MB of cap by being down in the next epoch. The ledger cannot know what is still unclaimed, so it was undone.
- **Not built.** Paying by receipts, or never burning and paying on leaving, lets a relay sign its own pay past any cap. A cap from the last score pays a relay that has gone dark.
- **Fix: the first rule, narrowed.** From version 3, the time that an outage *added* to an epoch goes to a withheld relay's next score within `cap_epochs`. That cap is used last, and none is kept.
  Nobody is measured during an outage, so the relay gets what it would have had from the same score an epoch sooner. Each hour is still in one cap at most. The rows already show who was withheld in which epoch, so `tollgate verify` and the checker work it out, and no row changes its encoding.
- **Rejected.** Making up for a withheld epoch's usual length too. A relay could hide for six epochs, and rent a link for the seventh.
- **Tests.** `a_relay_that_is_missed_in_an_outage_beside_a_full_one_is_paid_for_it_by_its_next_score`, which had been lost with the second try; `a_relay_that_was_missed_in_an_outage_and_leaves_after_its_next_score_loses_nothing`; `a_relay_that_hides_from_probers_gets_only_the_outages_hours_once_and_soon`. `a_scored_relay_that_claims_late…` guards against the second try.
  Two tests stated the old rule, and now state the new one as exactly: the model's "paid over the cap", and `a_relay_that_is_always_full_loses_none…`.
- **Cost.** The formula for pay has a new term, which an outside auditor must learn. Snapshots list the withheld relays for six epochs after an outage.
- **What is left.** Expected to fail: `a_relay_that_probers_missed_in_an_outage_is_paid_for_those_hours_though_it_soon_leaves`. Its relay is never pulled, and so never scored. To pay it is to pay a relay that signs for itself and has no link. An overloaded relay's low score is J38.
