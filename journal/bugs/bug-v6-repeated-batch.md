# V6: A leader has one small batch executed without end

**Fixed.**

- **How it showed.** A leader named one batch 629 times in each of its blocks: 27 kB of reads ran as 3.2 million transactions.
- **Cause.** Nothing refused a batch that was named twice, and a block was bounded in bytes but not in work.
- **Fix.** A payload that repeats a digest is invalid. A batch weighs its length, or that of as many receipts as are the same work, and a block's batches weigh 16 MiB at most: 82,000 empty reads, where it was 644,000.
  A voter abstains if over 1 MiB of a block was executed before. That is not zero, because a leader that has just started cannot know of every executed batch. A jump to a snapshot empties the pool for the same reason.
- **Tests.** `a_leader_cannot_have_one_batch_executed_again_and_again` now passes. New: `a_leader_cannot_fill_block_after_block_with_the_same_batches`, `a_leader_cannot_put_more_work_in_a_block_than_a_full_one_of_receipts`.
- **Cost.** Which blocks are valid has changed. A block holds at most 5,700 notes. Each batch is decoded once more, to weigh it.
- **Tries at breaking it.** Read only. Weight depends on a batch's bytes alone, so honest validators agree on validity. What they may disagree on, earlier execution, only withholds a vote, and is not asked when a block is certified.
