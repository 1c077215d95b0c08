# device 5: The switch cuts an upload in small pieces to a bypassed site

**Fixed.**

- **Found by** an outside test.
- **How it showed.** 1,068,000 bytes and the close were acknowledged. The site, which had paused, got 124,048 and a reset.
- **Cause.** A stop waited only for connections that had filled a 16 KiB read. The fix of traffic 10 had guessed that only those can have a backlog.
- **Fix.** It also waits for any write that the site's socket does not take at once.
- **Tests.** `turning_the_tun_off_delivers_an_upload_in_small_pieces_to_a_paused_bypassed_site`.
- **Cost.** None.
