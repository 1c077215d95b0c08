# limits 4: a wiped validator on a slow link never returns, and calls for a restart of the network

**Fixed.**

- **Found by** an outside test, with a file of 22 MB and a link of 10 Mbit/s.
- **Cause.** It asked every witness for the whole log while it fetched a snapshot, and they took half a second with no head for a halt. Forty chunks in flight then missed their 5 s, and one lost chunk discarded the download. Its phase went by the time since the last block alone.
- **Fix.** Snapshots and files of notes are [pulled](../pulling-what-is-lacking.md). A chunk is given up only when over `f` peers lack it, or after a minute of silence. While peers are sending a snapshot or batches, a validator is `catching_up`, and asks no witness. A witness gives copies back only after 3 s with no head.
- **The same mistake elsewhere.**
  - A validator that was only away asked every peer for the same 3 MB of batches, and dropped answers that took over 2.1 s. Those waits now follow the peers' pace.
  - An epoch's file had 60 s at most. A peer's turn now goes on while it sends at a quarter of the best rate seen.
  - Copies that took a witness over 20 s to send back counted as overdue.
  - A jump to a snapshot never refunded the peers' allowances for batches that the skipped blocks had executed.
- **Tests.** `a_wiped_validator_on_a_slow_link_fetches_its_state_once_and_raises_no_alarm`, `a_validator_that_was_away_fetches_the_log_once_over_a_slow_link`, `a_validator_that_is_fetching_a_snapshot_raises_no_alarm_unless_peers_lack_part_of_it`, `copies_are_overdue_only_when_no_witness_gets_further_with_them`, and `a_jump_to_a_snapshot_gives_a_peer_its_whole_allowance_again`.
- **Cost.** A silent peer that alone might have a chunk is waited for 15 s instead of 5. A restore from witnesses may begin 2 s later.
