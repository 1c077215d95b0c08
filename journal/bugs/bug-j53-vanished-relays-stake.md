# J53: A sponsor cannot call back a vanished relay's stake

**Partly fixed.**

- **Found by** a reading of [the journal](../campaigns.md).
- **Cause.** Only a relay's own key could unbond it.
- **Fix.** From version 3 the ledger counts each sponsored relay's epochs in a row with no receipt and no score above 0, and unbonds it after 4 weeks of them. The counts are in the snapshot's optional tail, so earlier snapshots keep their bytes.
- **Tests.** `a_sponsor_gets_back_the_stake_of_a_relay_that_has_vanished`, `a_sponsored_relay_that_pauses_for_three_weeks_at_a_time_keeps_its_stake_across_snapshots`.
- **Cost.** A volunteer who is away for longer needs a new link. Each settlement makes a binary search for each sponsored relay.
- **Rejected, and wrong guesses.** We had feared burning a paused volunteer's held pay, and then [wrongly](bug-stakes-1-2-running-relay-lapses.md) thought that pay is held for only a week. A command for the sponsor would let him shut a working relay down, so a relay that misbehaves and still has a score keeps its stake. The scorer's last epoch of measurement cannot stand in for the count, since a relay may never have had one.
- **What is left.** A relay that vanishes with pay held, which unbonding would burn. Expected to fail: `a_sponsor_gets_back_the_stake_of_a_relay_that_has_vanished_with_pay_held`.
