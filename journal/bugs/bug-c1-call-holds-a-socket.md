# C1: A caller holds a hidden relay's socket for 49 s

**Fixed.**

- **How it showed.** A caller that announced a `max_ack_delay` of 16 s kept its socket and buffers for 49.2 s after the relay had dropped it, outside every limit.
- **Cause.** Quinn keeps an endpoint for three probe timeouts after the close, and the peer sets those.
- **Fix.** An endpoint's tasks are ended 250 ms after its stream is dropped or its handshake given up, at both ends. The [budget](bug-r2-files-run-out.md) has slack for that time.
- **Tests.** `a_caller_cannot_make_a_relay_keep_the_socket_of_a_call_that_is_over` passes. It follows the new signatures of `endpoint` and `accept`.
- **Cost.** If the closing packet is lost, the peer may learn of the close only by its own timeout.
- **Tries at breaking it.** Only read. What is unsent 250 ms after a stream is dropped is lost, which the TLS inside shows as a cut.
