# N36: One connection hangs behind an overloaded first hop while its user's others move

**Fixed.**

- **Found by** the simulation.
- **How it showed.** `Hang` in 1 of 32 draws of `--world slowed-hop`, seed 14.
- **Cause.** A first hop's TCP takes whatever an exit sends, up to a credit window, though that hop may pass a user only 2 kB/s.
  From there the bytes leave in the order in which they came, so one stream's turn, or a new connection's answer, can take minutes. The exit's limit for each stream begins only once bytes have waited 4 s, and by then a page has all been sent.
- **Fix.** An exit keeps a window from end to end on any leg that comes through a first hop (`session/src/flight_window.rs`): 16 KiB, and twice what was acknowledged in about a round trip. The queue so forms at the exit, where streams take turns.
  A client acknowledges, after 0.3 s, bytes that no application takes, since they would otherwise keep that window shut.
- **Tests.** `a_connection_does_not_wait_behind_anothers_download_in_a_slow_first_hop` counts the bytes ahead of an answer, and needs no draw: without the window there were 860 kB or more. The window has unit tests too.
  `bytes_that_no_application_takes_are_acknowledged_through_a_first_hop` passes without the empty frames too, since pings acknowledge, only less often.
  Seed 14 has been drawn anew, so it no longer shows that this was its cause.
- **Cost.** A two-hop download has a slow start of its own, also after each pause, and so does a probe that is made through a first hop.
  A way whose queue is not the session's own, and is several round trips long, is not kept full. The wire has empty frames now.
- **Tries at breaking it.** Streams take turns of up to 2 KiB, so at 1 kB/s more than 45 busy ones would still leave each silent for 90 s.
  A tester ran 40 downloads at 400 kbps, and an answer beside them took 4.4 s, against over 15 before. That tester measured the cost for two hops, in turns: at a round trip of 300 ms, 100 kB takes 1.12 s where it took 0.31, 1 MB 1.73 s for 0.33, and 20 MB 2.99 s for 1.39. On loopback 100 MB takes 1.0 s for 0.79. In single runs at 800 ms, transfers were 5 to 8 times slower.
