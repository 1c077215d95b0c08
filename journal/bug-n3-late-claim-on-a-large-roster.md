# N3: On a large roster, a lone late claim is not waited for in congestion

**Open.** While the log is slow, a relay whose last claims reach a validator over 1 s after an epoch's end is paid for them an epoch late, unless many other relays are late too; nothing is lost.

- **How it showed.** `in_congestion_claims_that_came_late_count_too` had its roster cut from 10,000 to 20 at a8ae552. With the old roster, the epoch is called drained at 1.8 s, and the claim that came at 1.4 s runs at 2.8 s.
- **Cause.** That commit let the last tenth of the roster move the cutoff by 5 s in all, in proportion to their number (`Closing::latest_cutoff`). One relay of 10,000 moves it by 5 ms. The old test was not wrong: waiting for that claim is within the 5 s.
- **Fix.** Not tried yet. One way is to let the first few suspects have a whole half grace. Any one colluder could then add that much to every epoch's payout wait, so it is a trade.
- **Tests.** `in_congestion_a_late_claim_counts_on_a_large_roster_too` is the old case, and is expected to fail. The test with 20 relays now has the same shares of 10,000 too, and passes.
- **Cost.** None.
- **Tries at breaking it.** None yet.
