# limits 2: one burst halts the ledger for good if two witnesses have slow links

**Fixed.**

- **Found by** an outside test, with 75 MB of receipts and links of 10 Mbit/s.
- **Cause.** A witness kept up to 192 parts in flight whatever its link, and asked one more validator for each every second. One part that timed out made it drop all the others.
- **Fix.** Parts are [pulled](../pulling-what-is-lacking.md) through one window, those of the next head first. What has come is kept for the next try. While they come, the witness asks for no more offers, and its status says that it is fetching.
- **The same mistake elsewhere.** After a wait of over a minute for witnesses, validators said `needs_operator` between the cosignature and the next block. They now allow 5 s for that.
- **Tests.** `a_burst_clears_though_two_witnesses_have_slow_links`, `the_parts_that_have_come_are_kept_when_one_is_not_to_be_had`, and `any_link_is_filled_and_carries_each_piece_about_once_even_beside_a_slow_or_silent_peer`.
- **Cost.** After a quiet spell the window is 8 parts, so a lone block of 32 MiB takes five round trips instead of two.
