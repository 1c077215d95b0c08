# apps 6: Half of a vanished guest's connections keep their streams

**Fixed.**

- **Found by** an outside test.
- **How it showed.** 20 of 40 connections were still open at their sites 240 s after their guest had left.
- **Cause.** The timer reset the socket and woke nobody. The reader noticed only if `try_join!`, which rotates its order, polled it second.
- **Fix.** Whatever ends a socket wakes all who wait for it.
- **Tests.** `a_reader_is_told_when_its_silent_application_is_given_up`.
- **Cost.** None.
