# N3: On a large roster, a lone late claim is not waited for in congestion

**Fixed.**

- **Found by** a review of tests that had been changed.
- **How it showed.** `in_congestion_claims_that_came_late_count_too` had its roster cut from 10,000 to 20 at a8ae552. With the old roster, the epoch was called drained at 1.8 s, and the claim that came at 1.4 s ran at 2.8 s.
- **Cause.** That commit let the last tenth of the roster move the cutoff by 5 s in all, in proportion to their number (`Closing::latest_cutoff`). One relay of 10,000 moved it by 5 ms.
- **Fix.** Within the same 5 s, the cutoff may also move by as long as the log has taken to execute a claim in this grace. So a lone claim is waited for when the log is slow, and a colluder gains little when it is not.
- **Tests.** `in_congestion_a_late_claim_counts_on_a_large_roster_too` is the old case, and now passes. New: `however_slow_the_log_a_tenth_of_the_relays_move_the_cutoff_by_5_s_at_most`.
- **Cost.** A few late relays can add the log's latency to an epoch's payout wait. A lying validator that holds back one batch can make the log seem slow, so with them it can reach the 5 s that took a tenth of the roster before.
- **Tries at breaking it.** Read only, by someone who did not write it. That found the cost above.
  A tester read the change, and found no way past the 5 s bound. No lone late claim was staged on real nodes.
