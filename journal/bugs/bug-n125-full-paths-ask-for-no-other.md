# N125: Connections wait on full paths when another could be built

**Fixed.**

- **Found by** a tester of the fix for [N91](bug-n91-more-connections-than-streams.md).
- **How it showed.** A client with one path open was given 300 connections. 45 were told of success and reset after 40 s, while a second path opened and stayed idle. With three paths open beforehand, 600 of 600 held.
- **Cause.** `Pool::assign` fell back to a full path, which did not ask for another, and a connection that is waiting for a stream does not move.
- **Fix.** A full path takes no connection. The connection waits as one with no path does, and the plan builds one at a time for those that wait, with the fee allowance and backoff of a special exit. Full paths are no reason to give an exit up as a first hop.
- **Tests.** `connections_beyond_the_streams_of_the_open_paths_get_another_path`, `connections_that_no_path_has_streams_for_take_those_that_fall_free`, `bursts_of_connections_buy_only_the_paths_that_they_fill` and `full_paths_are_no_reason_to_give_exits_up_while_the_ledger_is_away`. In the first case, run again, all 300 connections held.
- **Cost.** An opening fee for each hop of each further 240 connections. A client with only one exit holds 240 connections, where it held 255, and the next fails after 20 s, not 40.
- **Tries at breaking it.** [N134](bug-n134-streams-that-only-sites-keep-open.md) is about paths that stay full.
  A tester's 900 connections held on one hop, against 495 before. On two hops 480 did, and no third path opened in 20 s, probably for the allowance of fees.

## J77: only one relay

A session with a channel may now have 768 streams, at a relay of version 3. A path still counts as full at 240, since another path is better. A connection goes beyond that at once if no other exit is known, and otherwise after 5 s.
`one_relay_carries_three_hundred_connections_at_once` shows it. The 753rd connection on one relay still waits, since the multiplexer tracks 1,024 streams, closing ones included. The relay's total is unchanged.
Expected to fail: `one_relay_carries_a_thousand_connections_at_once`.
