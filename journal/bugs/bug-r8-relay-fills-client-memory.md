# R8: A relay fills its client's or prober's memory

**Fixed.**

- **How it showed.** 100 MiB of `Revoke` and `Returned`, from a relay that never widened its window, took 430 MiB at the client.
- **Cause.** Each asked for an answer, and HTTP/2 queues what is sent without limit. A relay that stands by at a rendezvous answered calls in the same way.
- **Fix.** Both send through a `MessageSender`, which ends the connection once 512 KiB have been queued since the peer last had room.
- **Tests.** `a_relay_cannot_fill_its_clients_memory_with_answers_that_it_does_not_read` passes. It gave up after 20 s, and so passed without the fix on a loaded machine. It now sends until the tunnel ends or 100 MiB have gone, and also asserts why it ended.
- **Cost.** None.
- **Tries at breaking it.** Only read: a relay that widens its window and reads nothing leaves the sender no capacity, so it meets the same bound. The test is stricter than before, since it now waits for the end and names its reason.
