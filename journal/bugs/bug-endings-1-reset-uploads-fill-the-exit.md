# endings 1: Reset uploads to a hung site fill the exit, or the proxy

- **Found by** an outside test of the fix in [how a connection ends](../how-a-connection-ends.md). It was a regression, and was never released.
- **How it showed.** Programs sent 20 kB to a site that read nothing, and reset. After 767 the client reached no site through that exit, and after 4,096 bypassed ones the proxy accepted nobody. One held a stop for an hour.
- **Cause.** A reset now waits for what came before it, with the same hour's patience as a close. The client freed its place at once, so its pool took the path for empty, and nothing could evict a connection whose upload was undelivered.
- **Fix.**
  - The client keeps the place for as long as the exit does.
  - A reset upload is given up once its site has taken nothing for 75 s. The socket's owner judges what is in the socket, and the client what has not reached it. A direct reset drops such bytes at once.
  - When a new connection has no place, one whose application has gone, and that has waited for 5 s, gives way and is counted as cut. That includes an application that closed and whose site then spoke, which would reset a direct connection. The exit drops the socket with the stream.
- **Rejected.** The deadlock timer at the exit cannot see into the socket's queue of up to 512 KiB, so it would have cut any site that reads under 7 kB/s.
- **Tests.** `reset_uploads_to_a_hung_site_give_way_at_an_exit`, `reset_uploads_to_a_hung_bypassed_site_give_way` and `a_reset_upload_to_a_hung_site_holds_a_stop_for_under_two_minutes`. `a_reset_upload_reaches_a_site_that_reads_it_for_minutes` guards the other side.
- **Cost.** A stop still waits about 80 s for such an upload, where 30d6a837 lost it at once. A new connection may wait 5 s for a place.
- **Not changed.** A reset that is queued behind a blocked write is not seen until the write moves. Such a connection, and a cleanly closed one, keep the hour, as in 30d6a837.
