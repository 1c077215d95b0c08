# N86: The HTTP proxy resets an application that half-closes after its request

**Fixed.**

- **Found by** a tester of the clients.
- **How it showed.** An application sent a plain request and shut its sending side. It got a reset and no answer, in 6 runs of 6.
- **Cause.** hyper's server took the end of its input for a hang-up.
- **Fix.** The proxy goes on, and passes the half-close to the site. So a site still hears of an application that has hung up (`proxy/http_socket.rs`).
- **Tests.** `a_half_close_after_a_plain_request_reaches_the_site_and_the_answer_still_comes`. The first case, run again, passed 4 times of 4.
- **Cost.** A request whose application has closed its socket keeps its stream until the site answers or closes, as through SOCKS. Each connection has a buffer of 16 KiB more.
- **Tries at breaking it.** A tester's half-closes after whole and cut uploads behaved rightly. One with pipelining was only read.
