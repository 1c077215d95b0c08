# manual 4.6: a node that could not save the validators' new keys never tried again

**Fixed.**

- **Found by** reading the source.
- **How it showed.** After a disk that was full as an era began, the next start trusted the retired keys, even months later.
- **Cause.** The keys were saved only when they changed.
- **Fix.** A failed save is tried again each second.
- **Tests.** `an_era_that_could_not_be_saved_is_saved_once_the_disk_takes_it`.
- **Cost.** A thread, while the disk is full.
- **Rejected, and wrong guesses.** Stopping the node, or refusing the era, leaves it with the retired keys too, and sooner. A node whose disk never takes a byte is in the position of one that was switched off: see [K13](bug-k13-past-keys.md).
