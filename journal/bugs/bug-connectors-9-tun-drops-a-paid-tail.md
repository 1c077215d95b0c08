# connectors 9: The TUN drops a paid tail if its program pauses for 10 s

- **Found by** an outside test.
- **How it showed.** A program that read 15 s after its site's reset got 118 kB of 250.
- **Cause.** The TUN gave any paused reader 10 s, though only one that is blocked in a write needs a limit.
- **Fix.** That wait is deleted, and the TUN follows the [one rule](../how-a-connection-ends.md).
- **Tests.** `a_reader_that_pauses_for_minutes_gets_the_last_of_a_reset_answer` tests the shared rule, through a proxy.
