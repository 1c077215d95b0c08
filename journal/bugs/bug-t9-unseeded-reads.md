# T9: The validators' simulation did not always replay

**Fixed.**

- **Found by** a full run of the tests.
- **How it showed.** `a_seed_replays_its_storm_exactly` failed once. Of 16 runs of its seed, one had another digest.
- **Cause.** The simulated clients' reads took their nonces from the system. The logs of all 16 runs differed from view 17 on, in every block's digest. That seldom changed the order of tasks, which is all that the test compares.
- **Fix.** A nonce is the simulated time.
- **Tests.** That test.
- **Cost.** None.
- **Rejected, and wrong guesses.** That it was load, or the order of a hash map. Six more runs passed, which showed nothing. Comparing two logs found it at once.
