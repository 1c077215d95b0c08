# clients 1: A detour that is posted during a join is erased

**Open.**

- **Found by** an outside test.
- **How it showed.** `POST /v1/detour` answered 200 during a slow join, and the joining client then overwrote the file. It showed in 2 runs of 2, and the control held.
- **Fix.** None has been tried, and it has no test yet.
