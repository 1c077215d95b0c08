# N134: Sites that never close use up a client's streams for good

**Fixed.**

- **Found by** a tester of the clients, and a tester of the proxies' fixes.
- **How it showed.** A site hung, or ignored the end of each request, and applications closed their sockets. After 255 such connections on each path no site could be reached, for as long as anyone watched.
- **Cause.** A close looks like a half-close, which is passed on, and the site may then take any time to answer.
- **Fix.** Before a pong, the exit says which open streams' uploads have all left (`UploadEnded`), so that resetting those cuts nothing. A connection that finds every path full resets all of them that have been silent for 60 s.
  While no [other path](bug-n125-full-paths-ask-for-no-other.md) opens, it then resets one every 5 s that has been silent for as long. A full path also keeps 16 streams for requests to the ledger.
- **Tests.** `connections_that_only_their_sites_keep_open_give_way_and_no_others_do`. In the first case, run again, a healthy site answered at once after 900 requests to the hung one.
- **Cost.** A new message. While every path is full, an application that has half-closed and still waits can get a reset, and a new connection can wait 5 s. Until then, dead streams stay, and keep their path in use.
- **Tries at breaking it.** A tester of the data plane's fixes found a regression: silence ran from when the reader began to wait, so 10 uploads of 65 s were all reset 3 s after their ends. It now starts again at `UploadEnded` (`the_time_that_an_upload_took_is_not_silence`). Run again, 9 were answered, and one was reset after 8 s, as one may be every 5 s while the path stays full.
  A later tester's seven kinds of HTTP request all gave way, but it found [N175](bug-n175-abandoned-connections-use-up-files.md) and [N185](bug-n185-close-behind-a-pipelined-request.md).
