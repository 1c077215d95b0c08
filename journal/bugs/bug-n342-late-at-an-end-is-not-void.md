# N342: The lab accepts a run whose load was late at an epoch's end

**Fixed.**

- **Found by** [the second whole run of Driftway](../where-the-time-goes.md#driftway-whole-again).
- **How it showed.** One load host was starved at an end, and 1,892 of its relays were paid an epoch late. The run was not called void, so the miss was put down to the validators.
- **Cause.** The lab judged only the whole run, in which 0.4% of tasks were over 1 s late. A payout's wait is decided in about 1% of an epoch, and by less than 1 s.
- **Fix.** A run is also void if, from 5 s before any end until 3 s after, a tenth of a host's samples waited over 0.25 s for a thread. That is a quarter of the grace. It has not been tried on many hosts.
- **Tests.** `a_host_that_is_behind_for_2_s_of_an_hour_voids_the_run_only_if_that_is_at_an_end`.
- **Cost.** More runs on shared hosts will be void.
- **Tries at breaking it.** None.
