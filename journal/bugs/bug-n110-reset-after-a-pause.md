# N110: An exit's kernel resets the end of an upload to a site that had paused

**Fixed.**

- **Found by** a tester of the fix for [N92](bug-n92-closed-socket-reset.md).
- **How it showed.** A site that had shut its sending side read only after 20 s. The application sent 60 kB, finished at 18 s and saw a clean end. The site got 25 kB and a reset.
- **Cause.** Under the short cap, Linux counts 10 probes of a full window in 14 s. With that count it gives a closed socket up at once, whatever the cap is by then.
- **Fix.** An exit keeps the socket open until its last byte has left, also after the client has gone. It counts as one of that channel's streams meanwhile, and can be evicted as one.
- **Tests.** `a_stream_with_capped_backoff_loses_nothing_to_a_reader_that_had_long_paused`, which passes without the fix on kernels before 6.15. N92's test now drops its socket without waiting, as a stopping exit does. All 24 of the tester's uploads arrive whole.
- **Cost.** A stream's place is held for up to 5 minutes after its client has gone, and 75 s if the site takes nothing.
- **Tries at breaking it.** All 60 of a tester's uploads arrived whole, over one hop and two. An end is still reset if the exit is killed, or if its drain ends before the site reads.
