# N94: A `CONNECT` with a `Content-Length` loses the first bytes of its tunnel

**Fixed.**

- **Found by** a tester of the clients.
- **How it showed.** With `Content-Length: 5`, the site never got the first 5 bytes.
- **Cause.** hyper read them as the request's content, which nobody used.
- **Fix.** A `CONNECT` has no content (RFC 9110, 9.3.6), so one that announces some is answered with 400. A length of 0 is taken.
- **Tests.** `a_connect_with_content_is_refused`. The first case, run again, gets 400.
- **Cost.** None.
- **Tries at breaking it.** A tester's lengths and chunked bodies got 400. Without them, up to 600 kB of early bytes arrived whole.
