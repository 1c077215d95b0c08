# stops 2: A stop cuts an upload whose site reads 250 bytes a second

**Fixed.**

- **Found by** an outside test.
- **How it showed.** 305 s after the application had closed, the stopping client gave up, and the site was reset with 478 of 860 kB.
- **Cause.** An exit reports progress when it writes to the site's socket. That queue holds up to 512 KiB, and Linux wakes the writer only when half has left. The client also compared the backlog with the least that it had seen, and not with the last.
- **Fix.** Every 5 s, a blocked write may replace what the site has acknowledged since. Any byte of it that is passed on is progress. Once its client has gone, an exit waits up to 3 hours for a site that is still reading, where it waited 5 minutes.
- **Tests.** `a_blocked_write_moves_once_the_site_has_taken_a_little_of_a_long_queue`, on a real socket. The first case, run again, delivered all 860 kB. `a_stop_delivers_an_upload_whose_site_reads_a_hundred_bytes_a_second` passes without the fix too, on simulated TCP.
- **Cost.** A slow site can hold one of an exit's streams for longer. It is evicted like any other.
- **Rejected, and wrong guesses.** The first guess blamed the client's comparison alone. Dropping the client's timeout was rejected: a stop would then hang on a spent channel, or on a site that sends and never reads.
- **What it broke (ports 7).** At first any fall of the session's backlog counted, so another flow's traffic held a stop for ever. During a stop, only the stream's own progress now counts: `other_traffic_does_not_make_a_stop_wait_for_a_stuck_upload`.
