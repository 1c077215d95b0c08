# core 5: `/v1/blocked` gives a wrong list

**Fixed.**

- **Found by** an outside test.
- **How it showed.** A validator that was restarted while cut off answered `200 []`, and still did once it was healthy.
- **Cause.** The route had no read barrier, and the list was only in memory.
- **Fix.** It has the barrier, and the list is saved in `committee/blocked`.
- **Tests.** `the_list_of_blocked_relays_outlasts_a_restart_and_is_not_shown_without_a_quorum`.
- **Cost.** At most one write a second while reports come.
- **A second fix.** A validator that had missed a report lacked it for up to three epochs. From version 3 it first asks its peers for the signed reports that they have taken since it last asked. Passing each report on was rejected, since that is lost on a validator that is away. Test: `a_validator_lists_a_blocked_relay_that_has_reached_only_the_others`. A read takes one more round trip, and waits up to 1 s for a slow peer.
