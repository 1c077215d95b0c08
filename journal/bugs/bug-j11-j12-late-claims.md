# J11 and J12: Two liars, or a full link, make a relay's pay an epoch late

**Open.** No pay is lost in either case.

- **Found by** a reading of [the journal](../thirty-one-machines.md).
- **Cause.** An epoch takes claims for 1 s after its end. A relay asks one more validator every 450 ms, so the third hears too late. And its claims share the modem's queue with its users.
- **J11.** Only sending to `f + 1` validators within the grace is sure. That is 11 copies of every claim in the ledger's busiest second, where 3 are sent now, and a relay cannot tell when it is needed: an honest answer takes longer than the grace allows it to wait. A longer grace delays everyone's pay in every epoch. Neither was built. After one late epoch the relay prefers the validator that answered.
- **J12 did not show on the real programs.** One relay claimed 12 Mbps behind a shaped link, with users that never paused and epochs of 20 s. In four runs of 12 epochs, none of its epochs' receipts was still waiting 3 s after the settlement: 20 users on 3 Mbps, and 40 on 1 Mbps, each with a short queue and one of 600 ms. But the round trip to the validators was nil, so losses were repaired at once.
  Holding users back while claims are under way is left to try, on a test that has a real delay.
- **Tests.** Expected to fail: `claims_reach_an_honest_validator_within_the_grace_though_the_first_two_sit_on_them`, and `claims_cross_a_crowded_link_that_has_just_shrunk`, which shows only the loss that claims would meet in the scheduler's model.
