# datagrams 5: A socket that closes before its first answer is paid for, for 2 minutes

**Partly fixed.** It is fixed for loopback on Linux, and elsewhere for a socket that is still open when the client reads its first datagram.

- **Found by** an outside test.
- **How it showed.** A local socket asked for a stream and closed, while its association stayed open. 61 MB were signed for, against 12 kB if it closed after the first answer.
- **Cause.** `Recipient` first looked at the port when an answer came, and took a free one for a socket that it cannot see.
- **Fix.** It looks when the flow begins, before the dial. On Linux a loopback socket is always in sight, so a free port there means that it has closed.
- **Left.** Under the TUN, on another address of the machine, or on another system, a socket that closes in the moment before that look still costs up to 2 minutes of its stream.
- **Rejected.** Taking every free local port for closed. A NAT on the machine gives another device's datagrams such a port, and Windows lets it be bound beside a wildcard socket. Those flows would end at every answer.
- **A first form** also ended a flow whose address had gone by its first answer. That cut the flow in `a_stream_to_a_device_that_has_vanished_is_not_paid_for_until_it_is_back`, so such a socket counts as out of sight, as before.
- **Cost.** One more `bind` for each flow that is not on loopback.
- **Tests.** `a_stream_ends_at_once_if_its_socket_closed_before_the_first_answer`, `a_stream_ends_at_once_if_a_socket_outside_loopback_closed_during_the_dial`. Expected to fail: `a_stream_ends_at_once_if_a_socket_outside_loopback_closed_before_it_began`.
