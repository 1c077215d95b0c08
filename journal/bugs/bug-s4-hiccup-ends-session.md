# S4: A hiccup during a page load ends the whole session

**Fixed.**

- **How it showed.** A relay was silent for 5 s while 30 connections were being opened. Every other connection through it was then reset.
- **Cause.** The client moved the 30 to another path, and reset their streams. The relay read all that at once, and h2 ends a connection with over 20 streams that were reset before being accepted.
- **Fix.** The relay allows 4,096, which is as many connections as a client's proxy takes. Each still counts against the rate limit on failed dials.
- **Tests.** `thirty_connections_that_are_given_up_at_once_do_not_end_the_others`. In the first case run again, the long-lived connection goes on.
- **Cost.** A hostile client can have the relay hold that many requests' headers, for one turn of its task.
- **Tries at breaking it.** Only read, against h2's other guards. Data for a cancelled stream is ignored for 5 s, and 1,024 later frames in a session's life would end it. No case of that was run.
