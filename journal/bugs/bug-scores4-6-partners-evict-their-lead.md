# scores4 6: At a full relay, partners evict their own lead

**Fixed.**

- **Found by** an outside test.
- **How it showed.** About 1 report in 18 said that a healthy relay had failed.
- **Cause.** A full relay evicted its idlest connection, even one that it had let in as a prober. A probe is idle for minutes, and did not dial again after its last check.
- **Fix.** A connection that is let in by its claim evicts nobody, is evicted by nobody for an epoch, and takes no user's place. A member's 4 places are freed when their connections end. That cannot protect a probe which came in as a user, as it must where there is room. So a flow whose connection ends before its first bytes dials again, on the fetch's own clock, which gives a relay nothing for hanging up.
- **Tests.** `a_probe_that_a_full_relay_evicts_just_before_it_fetches_dials_again`, `a_waiting_prober_is_not_evicted_and_takes_no_users_place_until_its_time_is_up`.
- **Cost.** None.
