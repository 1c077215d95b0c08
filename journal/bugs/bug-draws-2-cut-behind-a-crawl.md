# draws 2: Behind a crawling first hop, a timeout cuts a connection after 5 s of silence

**Fixed.**

- **Found by** S5's test, once it again refused every violation but a stall ([manual 3.4](bug-manual-3.4-stall-hides-others.md)). Its 8 draws had none at first, and one after further changes to the data plane.
- **How it showed.** In draw 6 of `cancels-behind-lossy-hop`, a transfer that had lasted 41 s failed after 4.9 s of silence, with "the relay did not answer in time". Both relays were up and funded.
- **Cause,** by reading. A session ends when a ping has brought neither a pong nor payload for 40 s. An exit's grant of a stream counted as neither, and on a crawl it can come long before the pong. So the session timed out just as it began to work.
- **Fix.** A grant restarts that timeout. [S5's changes](bug-s5-shrinking-link.md#a-client-that-notices-the-fall-itself) had already taken the cuts from 4 in 16 draws to none in 24.
- **Tests.** `a_session_whose_pong_is_late_lasts_while_its_streams_are_granted`.
- **Cost.** One more lock for each connection. A relay can hold a session open by grants, as it could by pongs.
