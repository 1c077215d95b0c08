# stops 3: New connections go to an exit that is stopping, if the other is full

**Fixed.**

- **Found by** an outside test's reading.
- **How it showed.** With 230 connections on one exit and 240 on the other, the first began to stop. A new connection waited, though the second had room for 500 more.
- **Cause.** Any path with free streams came before a full one, and among full ones only the count of streams decided. An exit that is stopping refuses new streams, so it soon has the fewest.
- **Fix.** Such an exit is passed over while a full path has room. Among full paths, health comes before the count.
- **Tests.** `beside_an_exit_that_is_stopping_a_full_one_takes_new_connections`.
- **Cost.** None.
- **Rejected, and wrong guesses.** The first test set no time limit, and passed without the fix. Ranking the full paths alone would miss the case in which the stopping exit is not full.
