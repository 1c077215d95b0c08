# core 7: an answer that takes over 120 s to read is cut off

**Fixed.**

- **Found by** an outside test.
- **How it showed.** A slow reader got status 200 and two thirds of a table.
- **Cause.** Only a new request counted as activity on a connection.
- **Fix.** Bytes written count too.
- **Tests.** `a_slow_reader_gets_the_whole_answer_and_one_who_has_stopped_is_dropped`.
- **Cost.** One reading of the clock for each write. A slow reader holds its quota for longer, and can still be evicted.
