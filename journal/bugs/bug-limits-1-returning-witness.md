# limits 1: a witness that was away cannot catch up after a power cut

**Fixed.**

- **Found by** an outside test. With three of four witnesses up, the ledger stayed `unwitnessed`, while 4 GB went to the one that had been away.
- **Cause.** Validators saved the witnesses' cosignatures only every 4,096 blocks. After a start all later blocks counted as not cosigned, and those of up to 64 kB went whole into one answer, which was longer than a witness accepts. Each waiting request got it again.
- **Fix.** An answer has only votes and the names of parts, which the witness [pulls](../pulling-what-is-lacking.md). A long one is sent once, and not with each newer head. Cosignatures are saved after every 8 blocks, at most every 2 s, and by a task that does not wait for snapshots. That also bounds what the witness holds in memory when blocks are large.
- **Tests.** `after_a_power_cut_a_witness_that_was_away_needs_only_the_last_blocks`, and `an_emptied_witness_vouches_for_nothing_on_its_way_to_the_head`, which guards what must not change.
- **Cost.** One more small synced write every 2 s on a busy validator. The returning witness has a gap in its copies, as it would have had with no power cut. `witnesses_with_different_gaps_give_every_block_back` restores from four such.
