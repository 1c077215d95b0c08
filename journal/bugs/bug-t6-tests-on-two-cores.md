# T6: The README's test command fails on two cores

**Fixed.**

- **How it showed.** On two cores, `a_flood_of_forgeries_stays_out_of_the_log…` counted 19 transactions for 12.
- **Cause.** It spent 214 s of CPU on its own proofs of work, outlasted its epoch, and took the next epochs' beacons for forgeries.
- **Fix.** [Its replacement](bug-t7-tests-that-fail-under-load.md) looks at what was sealed, and does no such work.
- **Tests.** It passes on two shared cores, with eight of its neighbours, in 41 s. The whole of `scripts/test` has not been run there.
- **Cost.** None.
- **Tries at breaking it.** See [T7](bug-t7-tests-that-fail-under-load.md). A reviewer did not run it on two cores.
