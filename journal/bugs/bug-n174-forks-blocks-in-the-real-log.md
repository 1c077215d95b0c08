# N174: A fork's blocks keep the only real log from being exported

**Fixed.**

- **Found by** a tester of the fix for [N148](bug-n148-fork-adopted.md).
- **How it showed.** The one validator with the real log met a fork that still had the next block, and stored it. It stopped with "block 395 does not follow", and so did `export`. That disk had the only copy of a transfer of 96 GB.
- **Cause.** A fork's blocks are certified too, and a replay took one that did not follow for damage.
- **Fix.** A replay ends before such a block, with a warning, as it does at a missing one. The validator still refuses to run on that disk, and the network is restarted from its export.
- **Tests.** `a_replay_ends_before_the_blocks_of_a_fork`.
- **Cost.** None.
- **Tries at breaking it.** In the tester's case the export now succeeds, and the restarted network gives 96 GB.
  Against forks from 40 blocks behind to 250 ahead, with repeated starts, all 8 of a later tester's exports had the true digest.
