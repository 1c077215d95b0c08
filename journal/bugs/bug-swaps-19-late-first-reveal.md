# swaps 19: a preimage is first revealed 5 minutes before the deadline

**Fixed.**

- **Found by.** An outside test.
- **How it showed.** The seller's node went down just before her claim, and came back after almost 6 hours.
- **Cause.** She saved that she had revealed it before the reads that precede a send.
- **Fix.** That is saved after those reads, just before the first request that carries the preimage.
- **Tests.** `on_anvil_a_preimage_that_could_not_be_sent_in_time_is_never_sent`.
- **Cost.** None. If that very request gets no answer, she cannot know whether it arrived, and goes on sending.
