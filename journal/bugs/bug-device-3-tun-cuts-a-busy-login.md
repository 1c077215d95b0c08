# device 3: Turning the TUN on cuts a busy login on a high port

**Partly fixed.**

- **Found by** an outside test.
- **How it showed.** 8 of 8 connections to port 2222 were reset, once the machine's own queue had dropped a packet. The fix of traffic 11 had caused it.
- **Cause.** A failed send spoils the counters that tell who dialled, and such a connection counted as dialled.
- **Fix.** A dial from a listening port needs a listener that shares it. The client tries to bind that port as its owner, and spares the connection if it cannot.
- **Tests.** `a_login_whose_send_has_failed_survives_the_tun_and_such_a_dial_does_not`.
- **Rejected, and wrong guesses.** Sparing every unclear connection: a peer-to-peer program's uploads are the likeliest to fill a queue. Judging by the peer's port, since peers listen on any. Another counter: after a failed send, `ss` showed the same `rcv_space`, `delivered` and socket options at both ends.
- **What is left.** If the server uses `SO_REUSEPORT` on a port over 1023, an unclear connection is still reset. An unclear one that was dialled before its port began to listen is spared. Expected to fail: `a_login_whose_send_has_failed_survives_the_tun_on_a_shared_port`.
- **A race in that test.** The server queued its last bytes and left, so it saw the reset only if a retransmission had drawn one by then. It now waits for its peer's close.
