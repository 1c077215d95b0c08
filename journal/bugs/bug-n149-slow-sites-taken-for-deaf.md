# N149: An exit resets uploads to a site that reads slowly but never stops

**Fixed.**

- **Found by** a tester of the clients.
- **How it showed.** With no fault, 12 uploads of 1.2 MB went to a site that read each at 10 kB/s. Five were reset after 9 to 24 s.
- **Cause.** When blocked uploads held most of a connection's window, [S7's fix](bug-s7-blocked-uploads.md) reset those whose sockets had taken no write for 5 s. A slow reader's socket takes none for longer than that, and its window can stay shut as long.
- **Fix.** None is reset. Every stream's window is cut to 16 KiB instead, so that full ones take no more, and the connection's window grows by up to 4 MiB for the others (`carry/blocked_uploads.rs`).
- **Tests.** `uploads_to_sites_that_are_behind_hold_up_no_other_and_are_not_cut`. S7's two are unchanged. In the first case, run again, all 12 uploads arrived whole.
- **Cost.** While sites are about 6 MB behind, each other upload on that session gets 16 KiB a round trip. A connection may have 4 MiB more waiting at a relay, whose bound on all of them together is unchanged.
- **Tries at breaking it.** A tester's 12 and 100 uploads to sites that paused for 50 s were whole, and other streams took at most 0.2 s.
