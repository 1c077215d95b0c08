# N36: One connection hangs behind an overloaded first hop while its user's others move

**Open.** Behind a first hop with far more demand than link, one of a user's connections can stay open and get nothing for 90 s while her others are served.

- **How it showed.** `Hang` in 1 of 32 draws of `--world slowed-hop`, seed 14, while [S5's](bug-s5-shrinking-link.md) fix was being attacked.
- **Cause.** Not found. The connection's silence begins at 15 s, before any fault, when the first hop is already full. Its session lives on, and its user never stalls for 30 s.
- **Fix.** Not tried yet. The best lead is to trace that stream's credit and its place in the exit's queue of streams, and then whether its bytes wait in the first hop, as in [N4](bug-n4-cancelled-queue.md).
- **Tests.** `directed_no_connection_hangs_behind_a_slowed_first_hop` showed it until [S2's](bug-s2-unreachable-without-the-ledger.md) fix drew the seeds anew. None of 287 new draws hangs, though the cause is untouched.
- **Cost.** None.
- **Tries at breaking it.** None yet.
