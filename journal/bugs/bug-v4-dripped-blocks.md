# V4: A liar that drips old blocks keeps a returning validator out

**Fixed.**

- **How it showed.** A validator came back after its next block was pruned. A liar sent it one old block a second, and after 3 minutes it was further behind than ever.
- **Cause.** A snapshot was sought only after some seconds with no block, and each block that came cancelled the fetch.
- **Fix.** It is also sought as soon as `f + 1` members say that they have pruned the next block. The fetch runs beside execution, and is given up only if the log reaches the snapshot's height first.
- **Tests.** `a_liar_that_drips_old_blocks_keeps_nobody_from_a_snapshot` now passes: 1 s with the drip, and 1 s without.
- **Cost.** A validator that far behind fetches a snapshot even if one peer could have given it the whole log.
- **Tries at breaking it.** Read only: no order of blocks and fetch was found in which the executor jumps backwards, and the fetch holds no lock that a block needs.
