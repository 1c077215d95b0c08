# N12: The HTTP proxy resets a whole answer that its application reads slowly

**Fixed.**

- **How it showed.** A reviewer of [W5](bug-w5-cut-streams.md)'s fix paused an application for 33 s, with a 50 kB answer that was paid for still in the proxy's socket. It got a reset, and not the rest.
- **Cause.** That fix resets every socket that was not shut down, and the proxy just dropped one on which no next request had come in 30 s.
- **Fix.** The proxy shuts such a socket down.
- **Tests.** `a_whole_http_answer_outlasts_the_proxys_wait_for_the_next_request`, which is the first case.
- **Cost.** None.
- **Tries at breaking it.** By reading only. Only the wait for a request's head ends in a shutdown, and an answer that is cut short is still reset. A tester later found [N211](bug-n211-an-early-answer-loses-its-end.md).
