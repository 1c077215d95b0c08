# traffic 7: Small datagrams end an honest session

**Fixed.**

- **Found by** an outside test.
- **How it showed.** 20-byte datagrams on 24 flows made the exit end the session, with its TCP connections.
- **Cause.** The receiver kept each waiting datagram as a fragment of 128 bytes, and limited fragments. The sender is limited only in bytes.
- **Fix.** Whole datagrams wait in one buffer, beside a queue of their sizes.
- **Tests.** `a_peer_may_fill_all_that_it_is_allowed_with_the_shortest_datagrams`.
- **Cost.** One more copy of each datagram.
- **Rejected, and wrong guesses.** Limiting the sender's count, which would leave released clients to be cut off.
