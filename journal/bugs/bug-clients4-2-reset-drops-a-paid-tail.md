# clients4 2: The proxies drop the end of a whole answer, and the user pays for it

- **Found by** an outside test.
- **How it showed.** A slow reader lacked the last 30 to 160 kB of each download whose site ended with a reset, or closed while the reader still sent a little.
- **Cause.** The proxies closed the application's socket as soon as the copy failed, which reset it with up to 128 KiB unsent.
- **Fix.** By the [one rule](../how-a-connection-ends.md), the reset waits until the application has acknowledged everything. The TUN gave a paused reader 10 s, and now waits for as long as the proxies do.
- **Tests.** `connections_through_an_exit_end_as_direct_ones_do`, `bypassed_connections_end_as_direct_ones_do`, `a_reader_that_pauses_for_minutes_gets_the_last_of_a_reset_answer`.
- **Cost.** A paused application keeps its place in the proxy until it reads or closes. Systems other than Linux and Android do not tell what is unacknowledged, and reset at once.
