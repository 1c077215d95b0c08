# N120: A one-hop user gets nothing for a minute when a fast, crowded relay falls to a crawl

**Open.** When a relay with 11 busy users suddenly falls from 30 Mbps to 300 kbps and loses 15% of its packets, a one-hop user can get nothing for over a minute, even without cancelling anything.

- **Found by** the check of the promises, seed 29201, in its trial `congested`.
- **How it showed.** A funded one-hop user got no byte for 68 s, from 8 s after the link shrank until under a second after it was mended. It had been in the middle of a download. Its other relays were blocked.
  Its session was never logged as broken, and its small requests kept reaching their sites within 2 s, so only the way down was stuck. It signed for 33 kB in those 75 s, and the other one-hop users whom the relay served for 60 to 86 kB each.
  The link was full: it passed 2.7 MB, of which about a fifth was signed for, and its queue dropped 1585 packets of 10156.
- **Cause.** Not established. It is not what was known to be left of [S5](bug-s5-shrinking-link.md), since no first hop held a queue, and the silence began 13 s before an application gave up.
  The likely cause is of the same kind: what was written while the link was fast stands first in the session's one byte stream, only whole frames can be used, and each user is left about 1 kB/s. The record has no socket's counts to prove that.
  In a traced draw of the simulation, the stalled user's next whole frame came 34 s after the link shrank, across one resumption.
- **Fix.** None was tried. The leads are smaller frames on a crowded relay, and less overhead on an overloaded link, as for [N4](bug-n4-cancelled-queue.md).
- **Tests.** Expected to fail: `directed_an_exit_that_falls_to_a_crawl_stalls_no_user`, which fails if any of 8 draws stalls. Six do, for up to 47 s.
  With a link of 12 Mbps, the fastest that a random world has, none of 32 draws of four like worlds did.
- **Cost.** None.
- **Tries at breaking it.** There is no fix to try.
