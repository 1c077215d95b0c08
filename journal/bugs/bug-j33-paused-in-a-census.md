# J33: A relay that is paused for a census is dealt no users until the next

**Open.**

- **Found by** a reading of [the journal](../census-attacks.md).
- **How it showed.** A pause of 2.5 s covered a short epoch's whole window. The relay's figure was 0 for 7 epochs, since three void censuses followed. With epochs of 10 minutes the window is 16 s, and a restart does the same.
- **Cause.** Only the newest census counts. Identities that take turns on one link show just what the paused relay does: all in one census, and nothing in the next.
- **Tried.** Keeping a quarter of the last figure. The paused relay was then dealt users. But three identities on one link of 96 Mbps were dealt 116, over their test's bound of 114, so it was removed.
- **Left to try.** A floor whose total is bounded, as the directory already gives those that missed a census 1/64 of all weight between them. The spoilt first census and the cover site's share of the window were not looked at.
- **Tests.** Expected to fail: `an_honest_relay_that_is_paused_for_one_window_is_still_dealt_users`.
