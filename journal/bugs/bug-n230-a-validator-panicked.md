# N230: a validator panicked under a crowd

**Fixed.** Among 31 validators that were asked for 700 channels a second, one exited with a panic in about half of the runs.

- **Found by** `tollgate-lab crowd --validators 31 --regulars-per-s 700`. The first run kept no log. Two of four more showed "overflow when subtracting durations".
- **Cause.** `Unchecked::take` subtracted a batch's arrival from a time that was read before the lock was taken. The simulation runs on one thread, so it could not show that.
- **Fix.** The subtraction saturates. Test: `a_batch_that_arrives_after_the_clock_was_read_can_stand_by`. Three more runs had no panic.
