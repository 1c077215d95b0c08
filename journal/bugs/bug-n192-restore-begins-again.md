# N192: `wallet restore` ends at one lost connection, and its next run begins again

**Fixed.**

- **Found by** a tester of the fix for [N169](bug-n169-restore-on-an-old-network.md).
- **How it showed.** On a network 150 to 380 generations old, one reset connection 50 s into a restore through relays ended it at once, 3 times of 3, and 150 s of searching brought it no nearer.
- **Cause.** The command's 20 s of retries counted from the start of the search. And each run asked for a full recovery, which forgot the generations that had been searched.
- **Fix.** The command retries for as long as each 20 s of retries takes the search further, and saves before it gives up. A request for a restore keeps what has been searched, which can grow no more.
- **Tests.** `a_search_that_is_cut_off_is_repeated_for_as_long_as_it_advances`, `a_restore_that_is_cut_off_and_asked_for_again_goes_on_from_where_it_was`.
  The first case, with a reset at 25 or 30 s, now finishes in one run of 51 to 62 s, 3 times of 3. With every relay paused at 45 s it failed, and the next run took 16 s.
- **Cost.** An outage in mid-search takes longer to end the command: 66 s in that run. Only the search for notes counts as progress, so the tracing of channels after it still begins again.
- **Tries at breaking it.** A tester's four restores were exact, through kills, an outage and a copy that was spending. Its resets of connections may not have worked.
