# owners 9: a disk that turns up after a write-off executes that block whole

**Open.**

- **Found by** an outside test.
- **How it showed.** An operator started from the disk that had been given up for lost. It became `forked`, answered nothing, and had to be emptied.
- **Cause.** Its pledge was on the disk that it replaced, and a validator that has the batches asks nobody.
- **Tests.** `a_disk_that_is_found_after_a_write_off_follows_the_log` is expected to fail.
- **What is left.** Asking peers before each replayed block would slow every start. A validator that finds itself `forked` could fetch all pledges, and replay from its snapshot.
