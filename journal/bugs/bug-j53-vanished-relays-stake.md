# J53: A sponsor cannot call back a vanished relay's stake

**Open.**

- **Found by** a reading of [the journal](../campaigns.md).
- **Cause.** Only a relay's own key can unbond it.
- **Left to try.** A transaction and a command for the sponsor, which is a new feature. Or the ledger could unbond a sponsored relay that has had no score for a month. That needs a new count in the state, and would take the stake and burn the held pay of a volunteer who has only paused. Neither was built.
- **Tests.** Expected to fail: `a_sponsor_gets_back_the_stake_of_a_relay_that_has_vanished`.
