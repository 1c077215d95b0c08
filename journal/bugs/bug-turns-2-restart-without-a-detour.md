# turns 2: With no detour, a restart resets the backoff on passes

**Fixed.**

- **Found by** an outside test.
- **How it showed.** A client could reach validators, and none of 60 relays. Each of 4 runs of 25 s cost 6 fees, where one run of 100 s cost 8 in all.
- **Cause.** [The saved count of passes](bug-links-leads.md) was kept and read only once a detour had been taken.
- **Fix.** Every pass that is bought with no path is counted. If a run's first purchase is such a pass, the backoff carries on from the count. Any path clears it, as before.
- **Test.** `a_restart_does_not_make_a_blocked_user_without_a_detour_buy_passes_faster`: 8 passes and then 7 before, 8 and then 1 now. It also checks that a later block starts afresh. The outside test's four runs now cost 6, 1, 1 and 1 fees.
- **Cost.** A restart no longer hurries the search for a relay, beyond one pass. A user who takes a detour after a time with no path starts from that time's backoff.
- **Rejected.** Setting the backoff at the start would slow a client whose block has ended meanwhile. Holding back a start's first pass [once locked a user out](bug-j52-extra-passes.md).
- **What failed.** Our first test had too few relays. Two passes that show nothing new end the search, which hid the bug.
