# draws 2: Behind a crawling first hop, a timeout cuts a connection after 5 s of silence

**Open.**

- **Found by** S5's test, once it again refused every violation but a stall ([manual 3.4](bug-manual-3.4-stall-hides-others.md)). Its 8 draws had none at first, and one after further changes to the data plane.
- **How it showed.** In draw 6 of `cancels-behind-lossy-hop`, a transfer that had lasted 41 s failed after 4.9 s of silence, with "the relay did not answer in time". Both relays were up and funded.
- **Cause.** Not found. Its dial had taken 36 s, and another on the same session had timed out 2 s before the cut. [S5](bug-s5-shrinking-link.md) is known to end sessions, but we have not shown whether those changes caused this or only drew the world anew.
- **Tests.** Expected to fail: `directed_cancelled_downloads_behind_a_crawling_and_lossy_first_hop_stall_no_user`, which it shares with S5. It has none of its own, since any change to the data plane may move it to another draw.
