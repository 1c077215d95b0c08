# N185: The HTTP proxy does not pass on a close that follows a pipelined request

**Fixed** when [plain HTTP came off hyper](../plain-http.md): the proxy reads and discards all that follows a request, so it sees any close. The rest of this entry is about the first, partial fix.

- **Found by** a tester of the clients.
- **How it showed.** An application sent a plain request to a hung site, sent another, and closed. After 240 of those the only path stayed full, and a healthy site failed 65 s and 145 s later.
- **Cause.** The proxy passed a half-close on only if nothing was unread before it. So the upload never ended, and [N134's fix](bug-n134-streams-that-only-sites-keep-open.md) never reset the stream.
- **Fix.** It is passed on whatever is unread (`proxy/http_socket.rs`). The proxy reads only 16 KiB ahead, so it does not see a close behind more.
- **Tests.** `a_close_behind_a_pipelined_request_reaches_a_site_that_has_not_answered`. Expected to fail: `a_close_behind_many_pipelined_requests_reaches_a_site_that_has_not_answered`.
  In the first case, run again, the site saw all 240 ends, and the healthy site answered at once after 65 s. A minute later the path was full again, probably of the second requests, and it answered in 5 s.
- **Cost.** If an application pipelines and half-closes, each request's site hears of that, and some sites take it for a hang-up.
- **Tries at breaking it.** A tester's 2,077 pipelined requests with half-closes were all answered intact. A site that takes a half-close for a hang-up now fails the first request too, with a 502.
