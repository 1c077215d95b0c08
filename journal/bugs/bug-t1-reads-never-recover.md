# T1: After a short pause, a validator that is read steadily goes on answering 503

**Fixed.**

- **How it showed.** After two validators were paused for 2.8 s, no read in 1,000 was answered again. With syncs of 250 ms even a lone reader got 503.
- **Cause.** The reader at the head of the line sent the barrier's query, and threw its answer away when it timed out. The next had only milliseconds left, and did the same.
- **Fix.** A task of its own sends the queries, and no reader can cancel one. A reader waits for up to 10 s while blocks keep coming.
- **Tests.** `a_validator_that_is_read_steadily_answers_again_after_a_short_stall` (of 200 reads in each 5 s it answered 200, 33, 0, 0, 0 before) and `reads_are_answered_while_blocks_come_slowly_and_not_without_a_quorum`, both simulated. The first case, run again on real processes, answered every read after the pause.
- **Cost.** A 503 can take 10 s and not 2.5, if blocks come and the query is not in them.
- **Tries at breaking it.** Read only: a reader joins only a query that is sent after it came, so no answer is stale, and a lost query fails only its own readers.
