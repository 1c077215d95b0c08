# N4: A cancelled download's queue silences a two-hop session behind a crawling first hop

**Fixed** by the new session, and by [closing jammed lanes](../multipath.md#crowds-on-a-fallen-link). Its expected failure is now an ordinary test, which is clean in 15 draws of 15, with stalls of up to 25 s. The rest of this page is about the old session.

When a crowded first hop suddenly falls to 600 kbps or less, a two-hop user who keeps cancelling downloads can get nothing for a minute, until that session is replaced.

- **How it showed.** In 1 of 11 runs of the outside check on a kernel link of 300 kbps, while [S5](bug-s5-shrinking-link.md) was being fixed: 59 s with no byte, after an application had given up on its download.
- **Cause.** The exit has sent up to a credit window, which waits in the first hop. Those bytes are part of the session's one byte stream, so they stand before every answer, and a resumption replays them.
  They keep coming, so the session is never silent. It ends only after 40 s with neither a pong nor payload, and a new one then takes 10 s or more to build.
- **Fix.** [N36's](bug-n36-silent-beside-busy-streams.md) window keeps that queue to 16 KiB and about two round trips, and 8 users behind a first hop that has 300 kbps from the start are not stalled. A link can still shrink a hundredfold under a window that was right.
- **What is left.** In a traced draw the shrunken hop wrote about 20 kB/s, and over half of that was not payload: pongs, acknowledgements, padding and redials. That leaves each of 14 users well under 1 kB/s to work off a queue of tens of kB.
  A second session with the exit would have to shake hands at that rate too.
  These were then tried, on 12 draws each, and none was kept:

  | Change | Draws that fail | Longest stall |
  | --- | --- | --- |
  | None | 10 | 65 s |
  | Quanta of at least 2,600 bytes | 9 | 65 s |
  | Uploads acknowledged once a second while overloaded | 9 | 65 s |
  | A target delay of at least 4 packets' time | 9 | 64 s |
  | Those three | 9 | 59 s |
  | A window of 8 kB and 1.2 round trips | 5 | 61 s |
  | Those three, fewer pings, and a window of 6 kB and 1.2 round trips | 4 | 60 s |

  The users who then stall are those who were fastest just before the fall, and any window that fills the way leaves them more than 30 s of their later share. So a fix has to skip cancelled bytes that have been sent.
  That needs a replay which leaves them out, and a way not to pay for them. It was not tried. Nor would a new session do: in a traced draw, one took 20 s from its dial to its first answer.
- **Tests.** `a_cancelled_download_leaves_only_a_short_queue_in_a_slow_first_hop` and `directed_cancelled_downloads_behind_a_slow_first_hop_stall_no_user`.
  Expected to fail: `directed_cancelled_downloads_behind_a_crawling_first_hop_stall_no_user`, which fails if any of 8 draws stalls. All did before, for 58 to 74 s. With the window, 4 of 5 did, for up to a minute or so.
- **Cost.** N36's.
- **Tries at breaking it.** A tester's cancellation on a slow hop delayed an answer by 0.7 s, against 2.6 before. After a fall from 20 Mbps to 400 kbps, even one user waited 20 s, as before.
