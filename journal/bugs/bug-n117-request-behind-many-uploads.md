# N117: A request waits for a whole frame of each of many uploads

**Fixed.**

- **Found by** a tester of the fix for [N66](bug-n66-requests-behind-uploads.md).
- **How it showed.** Beside 100 uploads through a first hop of 400 kbps, a new connection was answered after 31 to 34 s. Before that fix it took 9 s.
- **Cause.** Whenever the window had any room, every waiting stream sent a whole frame, which is 1/8 s of the session's rate. So a round of 100 streams overran the window by 12 s, and a request waited for one round and stood in the next.
- **Fix.** The streams of a round share one window, with at least 512 bytes each. A write of up to 2 KiB, such as a TLS hello, goes whole.
- **Tests.** `a_request_does_not_wait_for_a_whole_frame_of_each_of_many_uploads`, where 510 kB stood ahead of the answer without the fix.
  The tester's script now gives 1.5 to 1.9 s beside 5 uploads, 2.2 to 2.6 s beside 40, 2.1 to 3.7 s beside 100, and 5.8 to 7.2 s beside 240.
- **Cost.** Smaller frames. In that script, 40 or more uploads together carried 40 to 42 kB/s, where 100 had carried 47. Five carry 48, as before. Fast links were not timed.
- **Tries at breaking it.** Beside 100 uploads, a tester's small requests took 4 to 9 s. An uplink that then fell led to [N144](bug-n144-uplink-falls-beside-many-uploads.md).
