# draws 1: One prober can stop a contested score for two epochs

**Open.**

- **Found by** an existing test, when the test network's id changed and so gave it other draws.
- **How it showed.** A prober with 8 of 18 parts of the stake reported 0, and the score was withheld in 2 epochs of 200, where the test allows 1.
- **Cause.** We guessed at the narrowed committee, but that explains only the first epoch. The second came 96 epochs later, as `no_pulls`. The large prober holds the first place 4 times in 9. It reported an empty pull, which ordered more, and in three epochs it had made 3 of the last 5.
- **Fixes considered.** Ignoring the pull of a prober that never reached the relay lets a cheat turn all pullers away but its friends, since ordered pulls are public. Counting it at the old rate lets a slowed link outvote every routine pull. Counting each prober once among the five would work, but a `Pull` does not name its prober, so every published row would change its encoding. None of those was built.
- **Built and removed.** A third pull of the five whose prober never reached the relay counted at the standing rate. Both tests passed, and so did those of links on call, and new ones of a relay that turns its pullers away. But the score was then one that only two of the last five pulls had reached, which breaks the promise that most did. A score withheld is better than one that nobody measured.
- **Worked out, and not built.** Ordering pulls of the first three different probers gives small bonds more pulls than their stake, and so helps a ring to raise a score. Letting an epoch's empty pull age out first does nothing when the large prober holds all three places, or makes the routine pull.
- **Tests.** `under_other_draws_too_one_prober_stops_a_contested_score_for_one_epoch_only` is expected to fail. The first test keeps its old draws.
