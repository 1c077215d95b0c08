# W12: A restore misses what a busy wallet parked, once that generation is void

**Fixed.**

- **How it showed.** `Ok`, with 6,442,450,944 of 8,589,934,592.
- **Cause.** The search of a void generation stopped at the first 1,024 slots that had left nothing behind, and slots that were used and emptied look like
  unused ones.
- **Fix.** A wallet that has used over 512 slots of a chain deposits one note in a marker: one of 16 fixed accounts of that generation, each of which says to
  search twice as far. It keeps the reach at twice its use, so a kill in between does no harm. That covers channels' change as well as parked notes. The note
  comes back when nothing else of the generation is left.
- **Tests.** `the_phrase_finds_what_a_busy_wallet_parked_in_a_generation_that_is_void`,
  `the_phrase_finds_a_busy_wallets_last_channel_and_its_marker_comes_back`.
- **Cost.** A busy wallet has one note, usually of 64 MiB, set aside for each live generation, and shown as returning. One with under 512 MiB free may set aside less,
  and [pay a fee for it](bug-n6-marker-charged-away.md).
- **Tries at breaking it.** Run: with under 512 MiB the bug was still there, since the marker was charged away or never placed. That is
  [N6](bug-n6-marker-charged-away.md).
