# late witness: one that is ahead returns just as restored validators first vote

**Open.** Nothing confirmed is lost.

- **Found by** tightening the test of [replays 3](bug-replays-2-3-dead-branch-again.md). It has been seen only in the simulation.
- **How it shows.** Every validator is restored, while one witness that holds unconfirmed blocks is away. It returns after they have begun to vote, and before their first block is final. A validator then stops with `does not follow the snapshot`.
- **Cause.** By reading: its head makes them `rolled_back`, and they take its blocks. Consensus is already running from the older block, and goes on to finish a rival.
- **Not tried.** Ignoring later heads once a validator votes on a quorum of witnesses' word. That is safe while under a third of those are faulty, but gives up the last chance to stop disks that dismissed witnesses have vouched for.
- **Tests.** Expected to fail: `a_witness_that_is_ahead_may_return_just_as_restored_validators_first_vote`.
