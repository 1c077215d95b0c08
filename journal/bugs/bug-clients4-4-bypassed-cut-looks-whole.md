# clients4 4: A cut download from a bypassed site passes for a whole one

- **Found by** an outside test.
- **How it showed.** An application got 2.6 MB of 50 and a clean end, after its site had vanished and it had sent a few bytes.
- **Cause.** A socket reports its error once. A write took it, and only `ConnectionReset` was remembered for the read.
- **Fix.** The [one rule](../how-a-connection-ends.md) remembers any such error, for every socket. That includes the application's, whose cut upload could otherwise have ended cleanly now that a failed write no longer ends the copy.
- **Tests.** `an_error_that_a_write_has_taken_is_given_in_place_of_the_end`.
