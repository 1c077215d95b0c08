# traffic 9: An exit is paid for the datagrams that it drops

**Fixed.**

- **Found by** an outside test.
- **How it showed.** A site that never answered got 31 of 3,000 datagrams, and the user signed for all.
- **Cause.** The socket wrapper dropped datagrams beneath the meter, and reported them as written.
- **Fix.** The pipe applies the rule of consent before it meters. The socket now waits for room, and sends again after an error that was about an earlier datagram.
- **Tests.** `datagrams_that_an_exit_drops_are_not_paid_for`.
- **Cost.** One more copy of each uploaded datagram. Dropped bytes stay in the client's backlog, as those of a reset stream do.
- **Rejected.** Holding the datagrams back instead. They would fill the session's buffer, and arrive stale.
