# clients 1: A detour that is posted during a join is erased

**Fixed.**

- **Found by** an outside test.
- **How it showed.** `POST /v1/detour` answered 200 during a slow join, and the joining client then overwrote the file.
- **Cause.** Until the client runs, the page writes that file, of which the join held an older copy.
- **Fix.** A save first takes what has been added to the file.
- **Tests.** `a_detour_that_is_saved_during_a_join_is_kept`.
- **Cost.** One more read at each save.
