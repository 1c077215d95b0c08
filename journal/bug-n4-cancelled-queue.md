# N4: A cancelled download's queue silences a two-hop session behind a crawling first hop

**Open.** A two-hop user who cancels a download while her only first hop passes about 1 kB/s can get nothing for a minute, until that session is replaced.

- **How it showed.** In 1 of 11 runs of the outside check on a kernel link of 300 kbps, while [S5](bug-s5-shrinking-link.md) was being fixed: 59 s with no byte, after an application had given up on its download.
- **Cause.** The exit has sent up to a credit window, which waits in the first hop. Those bytes are part of the session's one byte stream, so they stand before every answer, and a resumption replays them.
  They keep coming, so the session is never silent. It ends only after 40 s with neither a pong nor payload, and a new one then takes 10 s or more to build.
- **Fix.** Not tried yet. A smaller window at the exit is not enough, since a link can shrink a hundredfold under a window that was right. The best lead is to start a second session with the same exit once the first crawls with no payload, and leave its connections on the first.
- **Tests.** `directed_cancelled_downloads_behind_a_crawling_first_hop_stall_no_user`, expected to fail: all 8 draws stall, for 58 to 74 s.
- **Cost.** None.
- **Tries at breaking it.** None yet.
