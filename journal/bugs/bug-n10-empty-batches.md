# N10: A liar's empty batches take every entry of every block

**Fixed.**

- **How it showed.** A reviewer attacked [V1's fix](bug-v1-private-batches.md). A liar gave each leader 1,024 empty batches of its own for each block. Once an honest validator had sealed
  one read of 1,000 accounts, none of its batches was ordered again: 0 of 3 reads and 0 of 3 claims were answered.
- **Cause.** That fix cut a block to 1,024 entries, and had origins take turns by the weight at which a batch ends. A block's worth of empty batches weighs 54 kB, so they all came before any heavier batch, even the leader's own.
- **Fix.** In its origin's turn and share, a batch counts for at least 16 KiB, which is one entry's part of a block. So entries run out no sooner than bytes do.
- **Tests.** `a_liar_that_fills_each_block_with_empty_batches_crowds_out_no_receipt`, and `a_blocks_worth_of_tiny_batches_crowds_out_no_large_one` in `pool.rs`.
- **Cost.** After failed proposals a leader takes fewer of a peer's small batches: 8 more with each proposal that succeeds. Which blocks are valid is unchanged.
- **Tries at breaking it.** By reading only. Before an honest batch's turn, each liar gets at most one entry for each 16 KiB of it, so tiny batches now do no more than full ones. Nothing was found.
