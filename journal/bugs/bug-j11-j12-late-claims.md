# J11 and J12: Two liars, or a full link, make a relay's pay an epoch late

**Partly fixed.** No pay is lost in either case.

- **Found by** a reading of [the journal](../thirty-one-machines.md).
- **Cause.** An epoch takes claims for 1 s after its end. A relay asked a second validator after 450 ms, and a third 900 ms later, which is too late. And its claims share the modem's queue with its users.
- **J11's fix.** If two validators are silent, the third copy leaves 200 ms before the grace ends. Once that moment has passed, copies back off as before, so a backlog gets no more of them.
- **Cost.** One more copy of the last claims wherever an answer takes from 0.8 to 1.35 s: at most half as many requests again in that second. It was not measured at 40,000 relays.
- **What is left of J11.** Three liars in a row: with 10 of 31, one relay in 37, where it was one in 10. Only `f + 1` copies within the grace are sure, which is 11 of every claim in the ledger's busiest second, and a relay cannot tell when they are needed. A longer grace delays everyone's pay in every epoch. After one late epoch the relay prefers the validator that answered.
- **J12 did not show on the real programs.** One relay claimed 12 Mbps behind a shaped link, with users that never paused and epochs of 20 s. In four runs of 12 epochs, none of its epochs' receipts was still waiting 3 s after the settlement: 20 users on 3 Mbps, and 40 on 1 Mbps, each with a short queue and one of 600 ms. But the round trip to the validators was nil, so losses were repaired at once.
  Holding users back while claims are under way is left to try, on a test that has a real delay.
- **Tests.** `claims_reach_an_honest_validator_within_the_grace_though_the_first_two_sit_on_them`. Expected to fail: `claims_reach_an_honest_validator_within_the_grace_though_the_first_three_sit_on_them`, and `claims_cross_a_crowded_link_that_has_just_shrunk`, which shows only the loss that claims would meet in the scheduler's model.
