# limits 6: witnesses report a rollback after a clean restart, if two of them start late

**Fixed.**

- **Found by** an outside test.
- **Cause.** Without a quorum of witnesses, a replay waits 5 s for pledges. Any pause of 2 s passed for the end of the disk's log, so the validator asked for copies.
- **Fix.** A validator whose disk has every known block asks only when it has waited 2 s for a block or its batches. The wait for pledges does not count. Nor does a block that is slow to execute, which had the same effect.
- **Tests.** `validators_that_restart_before_two_witnesses_ask_for_no_copies`, and `a_replay_that_is_slow_or_waits_for_pledges_tells_witnesses_of_no_rollback`.
- **Cost.** If such a disk does lack a block's batches, witnesses are asked up to 5 s later.
