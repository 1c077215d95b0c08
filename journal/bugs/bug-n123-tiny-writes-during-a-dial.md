# N123: Very small writes end the whole session while the exit is dialling

**Fixed.**

- **Found by** a tester of the fix for [N95](bug-n95-small-frames.md).
- **How it showed.** A site took 3 s to accept, and the application wrote single bytes. After about 9,000 it was reset, and so was another connection on its path, in 4 runs of 4.
- **Cause.** A stream began to take its frames from h2 only once the dial was over.
- **Fix.** It takes them during the dial too (`carry/pipe.rs`). They still count against its window.
- **Tests.** `many_small_writes_wait_for_a_site_that_is_being_dialled`. The first case, run again, was whole 4 times of 4.
- **Cost.** None known.
- **Tries at breaking it.** A tester's tiny and mixed writes on up to 40 streams held in 18 runs, with slow and refused dials, a paused exit and a reset leg.
