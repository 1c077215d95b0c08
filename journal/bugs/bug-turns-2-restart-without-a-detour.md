# turns 2: With no detour, a restart resets the backoff on passes

**Fixed,** at the second try.

- **Found by** an outside test.
- **How it showed.** A client could reach validators, and none of 60 relays. Each of 4 runs of 25 s cost 6 fees, where one run of 100 s cost 8 in all.
- **Cause.** [The saved count of passes](bug-links-leads.md) was kept and read only once a detour had been taken.
- **The first try.** Every pass that was bought with no path was counted, and a run's backoff carried on from the count. The four runs then cost 6, 1, 1 and 1 fees.
- **Why it was undone (copies 6).** An outside test restarted a blocked client six times, and then gave it a working detour. Each start's first pass had doubled the backoff, and the detour inherited it. She was still cut off after 167 s, and by reading for half an hour, where it had been 19 s. That is worse than 12 MB of fees.
- **Fix.** There is a second saved count, of passes bought with no path and no detour. A detour does not inherit it, a start's first pass does not add to it, and any path clears it. The list of relays has format 10 for it, and 8 and 9 still open.
- **Test.** `a_restart_does_not_make_a_blocked_user_without_a_detour_buy_passes_faster`. Its second run of 120 s bought 3 passes before, and may now buy 2.
  Its bounds fail on seeds 1 and 2 of 12. On seed 1 the backoff was cleared as it should be, and the last run stopped at two passes 1 s apart, probably since neither showed a new relay. On seed 2 the first run bought 7 and the second 3, which fits a backoff that went on from 32 s.
- **What is left.** Each start with no path still buys one pass ([J52](bug-j52-extra-passes.md)).
- **Rejected.** Setting the backoff at the start would slow a client whose block has ended meanwhile. Holding back a start's first pass [once locked a user out](bug-j52-extra-passes.md).
- **What failed.** Our first test had too few relays. Two passes that show nothing new end the search, which hid the bug.
