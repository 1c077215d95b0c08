# S7: Two blocked uploads freeze every connection on the path

**Fixed.**

- **How it showed.** While two sites did not read their uploads, an echo on another connection took 66 s.
- **Cause.** One stream may hold half of HTTP/2's connection window at the relay, so two held all of it.
- **Fix.** The window grows by what blocked streams hold, up to twice its size. If they hold 3/4 of that, those blocked longest, and for over 5 s, were reset (`carry/blocked_uploads.rs`). Since [N149](bug-n149-slow-sites-taken-for-deaf.md), streams' windows are cut instead.
- **Tests.** `sites_that_stop_reading_uploads_hold_up_no_other_connection`, and `any_number_of_sites_that_stop_reading_hold_up_another_connection_only_briefly`, which has 100. The first case, run again, passes.
- **Cost.** A connection may have twice as much upload waiting at a relay.
- **Tries at breaking it.** Only read: a reset upload ends in an error at both ends, and a stream that takes anything starts its 5 s afresh. Nothing was found.
