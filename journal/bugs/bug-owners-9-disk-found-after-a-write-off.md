# owners 9: a disk that turns up after a write-off executes that block whole

**Fixed.**

- **Found by** an outside test.
- **How it showed.** An operator started from the disk that had been given up for lost. It became `forked`, answered nothing, and had to be emptied.
- **Cause.** Its pledge was on the disk that it replaced, and a validator that had the batches asked nobody.
- **Fix.** Before its first block with batches, a validator asks for the pledges of `f + 1` members, for up to 5 s. It acts only on a whole committee's. If nobody answers in time it becomes `forked` as before, and asks again at its next start. If every disk is put back, only witnesses have the pledges, inside their copies. So within those 5 s a validator whose log stands still also waits for the witnesses, and for their first copies if they are ahead.
- **Tests.** `a_disk_that_is_found_after_a_write_off_follows_the_log`, `the_log_goes_on_when_every_disk_is_put_back_from_before_a_write_off`.
- **Cost.** One new question between validators, under version 3. With witnesses, a start waits one round trip before it replays, or up to 5 s if it is alone or the log has halted.
- **Rejected, and wrong guesses.** We first thought that peers had to be asked before each replayed block. Write-offs are so rare that one answer holds them all.
- **Limits.** If those copies come later than that, the validators say `forked` until they are started again.
