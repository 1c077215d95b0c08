# N120: A one-hop user gets nothing for a minute when a fast, crowded relay falls to a crawl

**Partly fixed.** When a busy relay suddenly falls from 30 Mbps to 600 kbps or less, with or without loss, a one-hop user can get nothing for over a minute, even while a second funded path stands idle. The last check of the promises showed this on all five of its seeds.

- **Found by** the check of the promises, seed 29201, in its trial `congested`.
- **How it showed.** A funded one-hop user got no byte for 68 s, from 8 s after the link shrank until under a second after it was mended. It had been in the middle of a download. Its other relays were blocked.
  Its session was never logged as broken, and its small requests kept reaching their sites within 2 s, so only the way down was stuck. It signed for 33 kB in those 75 s, and the other one-hop users whom the relay served for 60 to 86 kB each.
  The link was full: it passed 2.7 MB, of which about a fifth was signed for, and its queue dropped 1585 packets of 10156.
- **Cause.** Only whole frames can be used, and those written while the link was fast held up to 23 kB. Each user was then left about 1 kB/s. In the simulation the frames' size alone decides it: the longest stalls of 12 draws were 23 to 48 s at 8 frames a second, 11 to 23 s at 32, and 7 to 15 s at 64.
  Once an application gives up, what was on its way stands before every answer, as in [N4](bug-n4-cancelled-queue.md).
- **Fix.** A frame held 1/8 s of its session's traffic. That is now divided by the number of busy sockets on the link, up to 8.
- **Tests.** `directed_an_exit_that_falls_to_a_crawl_stalls_no_user`, of whose 8 draws 6 stalled. The longest stalls of 16 draws are now 9 to 16 s.
  Expected to fail: `directed_cancelled_downloads_at_an_exit_that_falls_to_a_crawl_stall_no_user`, of whose 8 draws 7 stall, for up to 65 s. Users who also have a download that they do not cancel were served in 56 draws of 56.
- **Cost.** A relay with 8 or more busy users writes up to 64 frames a second to each. Its CPU was not measured. A frame's 43 bytes are up to 2% of it, which a first hop is paid for.
- **Tries at breaking it.** A tester's ten users, with no cancelling, waited at most 10 s, against 30 before.
  The check of the promises, seed 33101, then stalled a one-hop user for 37 s, at 400 kbps and 5% loss. Her first 15 s came before any application gave up. From 6 s in she had a second funded path, as slow, and four new connections still went to the first and timed out. Why they did is not known.
- **An attempt that was not kept.** Two rules had a new connection avoid a path if there was another: one if a pong was 15 s overdue, and one if a connection had waited 4 s for its first answer with no payload on that path.
  They were simulated with 11 users of two exits that both crawl, the second blocked until 5 s after the fall: at two speeds, with and without cancelling, and with one site or several. No draw of 144 stalled for over 16 s, even with neither rule.
  Neither changed the mean of the longest stalls by over 0.3 s. Both move a site from its exit, and nothing showed that they help, so they were left out. The next step is to trace that choice on real programs.
- **What the last check showed.** [Five seeds](promise-check.md#five-seeds-at-629298a7) had eight such stalls, of 31 to 67 s. Most began before the user had cancelled anything, which the expected failure does not show.
  By reading, three rules keep her off an idle path. A site stays on its exit (`Pool::should_stay`). Only a connection that has said nothing, or a TLS hello, is tried elsewhere (`Dialer::attempt`), and the check's are plain. And an overloaded path counts as failing only once in 8 timeouts. Changing those has not been tried.
