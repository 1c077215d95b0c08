# blames 4: Retries of a site that drops packets make a client drop healthy exits

**Open.** No fix was tried. It changes how paths are judged, and there was no time left to test that.

- **Found by** an outside test of the fix for [datagrams 8](bug-datagrams-8-busy-after-failed-dials.md). The bug is older.
- **How it showed.** At one try a second, two exits were dropped in about 80 s, 12 of 12 other sites changed their exit, and 3 MB went in fees.
- **Cause.** What an application says before the exit has connected counts as an unanswered request. It becomes overdue, and its close is held against the path as `Stall::Unanswered`.
- **Options.** Count a request only from when the exit has connected. An exit that never answers a dial must then still be left for that.
- **Tests.** Expected to fail: `no_exit_is_dropped_for_retries_of_a_site_that_drops_packets`.
