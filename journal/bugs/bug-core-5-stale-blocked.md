# core 5: `/v1/blocked` gives a wrong list

**Partly fixed.**

- **Found by** an outside test.
- **How it showed.** A validator that was restarted while cut off answered `200 []`, and still did once it was healthy.
- **Cause.** The route had no read barrier, and the list was only in memory.
- **Fix.** It has the barrier, and the list is saved in `committee/blocked`.
- **Tests.** `the_list_of_blocked_relays_outlasts_a_restart_and_is_not_shown_without_a_quorum`.
- **Cost.** At most one write a second while reports come.
- **What is left.** A validator that missed a report, or lost its disk, lacks it until the relay repeats it, within three epochs. `a_validator_lists_a_blocked_relay_that_has_reached_only_the_others` is expected to fail.
