# J36: An overloaded or unmeasured relay loses the pay that its caps never cover

**Partly fixed.** A relay that probers miss in an outage now gets those hours' cap with its next score, as far as no scored relay needs them.

- **Found by** a reading of [the journal](../catch-up.md).
- **How it showed.** Overloaded relays scored 0.2 to 1.7 Mbps where they delivered 2. A relay whose score is withheld in a long epoch, while most others are scored, gets no cap for those hours. Either loses its held pay if it leaves before spare cap has covered it.
- **Cause.** Only a score makes cap, and a relay that has left gets none.
- **Fix.** The ledger chooses the end that it publishes. From version 3, if a relay on a long epoch's roster has no score and is owed more than its spare cap, the epoch keeps only the length that pays every scored relay in full. The rest goes to the next epoch, once.
  No scored relay waits, a dead bond that is owed nothing moves nothing, and every cap is still a published score times a published length.
- **Built and removed.** Giving the hours to the relay's own next score. It needed no new field in a row, as we had thought, and it covers more cases. But `the_promises_hold_after_every_step` failed at once with "paid over the cap": a relay's pay could pass the sum of its published caps. That promise is what bounds a relay that signs for itself, so it stayed, and the rule went.
- **Not built.** Paying by receipts, or never burning and paying on leaving, lets a relay sign its own pay past any cap. A cap from the last score pays a relay that has gone dark.
- **What is left.** One scored relay that was full for the whole outage keeps all its hours, and a large network will usually have one. A relay that leaves before any score has covered its pay loses it. Its record is that of a relay with no link that signed for itself, so no rule can pay one and not the other. The low scores under overload are [J38](bug-j38-honest-scores-read-low.md).
- **Tests.** `a_relay_that_alone_is_missed_in_an_outage_is_paid_for_it_by_its_next_score`, `an_outages_hours_go_on_only_as_far_as_that_delays_no_scored_relay`.
  Expected to fail: `a_relay_that_is_missed_in_an_outage_beside_a_full_one_is_paid_for_it_by_its_next_score`, and `a_relay_that_probers_missed_in_an_outage_is_paid_for_those_hours_though_it_soon_leaves`. The relay in the last is never scored at all, so it failed under the removed rule too.
- **Cost.** After such an outage, relays that have just joined wait one more epoch for the roster.
