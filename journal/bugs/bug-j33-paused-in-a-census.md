# J33: A relay that is paused for a census is dealt no users until the next

**Partly fixed.** The census is repeated in the next epoch, if its block has not had a second one yet.

- **Found by** a reading of [the journal](../census-attacks.md).
- **How it showed.** A pause of 2.5 s covered a short epoch's whole window. The relay's figure was 0 for 7 epochs, since three void censuses followed. With epochs of 10 minutes the window is 16 s, and a restart does the same.
- **Cause.** Only the newest census counts. Identities that take turns on one link show just what the paused relay does: all in one census, and nothing in the next.
- **A wrong guess.** A figure of 0 does not mean no users. The directory deals absent relays by their scores, up to the median, and up to 1/64 of all weight between them. So the harm is where they had more than that: in a small network, or when several pause.
- **Fix.** From version 3, a census that more than halves relays with over 1/64 of the capacity is repeated in the next epoch. That covers a partial pause and a spoilt first census too. The repeat replaces every figure, so taking turns gains nothing.
- **Tried.** Keeping a quarter of the last figure. Three identities on one link of 96 Mbps were then dealt 116, over their test's bound of 114, so it was removed. A floor with a bounded total was not built: it would give a ring a second 1/64 beside the directory's.
- **Worked out, and not built.** Letting absent relays keep their figures, less what all others have gained. Taking turns on one link then gains nothing. But a ring that rents links for one census keeps them by staying away, which is N270 for a ring of any size. Voiding the census until its repeat deals identities that have just begun to share a link three times that link.
- **What is left.** The figure is 0 for one epoch. It stays so until the next block if the repeat is used up, or is the census that the relay misses. The cover site's share of the window was not looked at.
- **Tests.** `a_relay_that_is_paused_for_one_window_has_its_figure_back_in_the_next_epoch`, `a_relay_that_stays_away_has_one_census_repeated_and_a_hundredth_of_the_network_none`. Expected to fail: `an_honest_relay_that_is_paused_for_one_window_is_still_dealt_users`.
- **Cost.** At most one more census in a block, which was the limit already.
