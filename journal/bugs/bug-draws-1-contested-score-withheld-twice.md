# draws 1: One prober can stop a contested score for two epochs

**Open.**

- **Found by** an existing test, when the test network's id changed and so gave it other draws.
- **How it showed.** A prober with 8 of 18 parts of the stake reported 0, and the score was withheld in 2 epochs of 200, where the test allows 1.
- **Cause.** Not traced. It is close to J40.
- **Tests.** `under_other_draws_too_one_prober_stops_a_contested_score_for_one_epoch_only` is expected to fail. The first test keeps its old draws.
