# J72: A moved relay is lost after 8 passes, and one blocked rendezvous cuts a relay off

**Partly fixed.**

- **Found by** reading [paths](../paths.md) and [NAT](../nat.md).
- **Cause.** A ninth pass displaced the oldest, though that might be the only one that showed a prepaid relay.
- **Fix.** The oldest pass that no prepaid relay depends on goes. Which pass shows which relay is kept only in memory, and learnt again as passes are asked, so no format changes.
- **Tests.** `the_only_pass_that_shows_a_prepaid_relay_outlasts_newer_ones`, of the choice alone.
- **What is left.** A contact names one rendezvous, so a user for whom that is blocked cannot dial the relay. More would change every contact and invitation. Expected to fail: `a_relay_behind_nat_serves_a_user_for_whom_its_rendezvous_is_blocked`.
