# restores 2, 3: a restore over slow links starts again, or calls for an operator

**Partly fixed.** With one restored validator and links of 2 Mbit/s, a restore still takes minutes, and raises the alarm.

- **Found by** an outside test of [the new transfers](../pulling-what-is-lacking.md), which followed the runbook on links of 1 and 2 Mbit/s.
- **How it showed.** With a backup restored on one validator of four, the others began its snapshot of 5.7 MB three to five times, and received 33 MB each. With seven validators, up to five said `needs_operator` while witnesses' copies were arriving. Nothing was lost.
- **Cause.** A chunk was given up when over `f` peers refused it. But the empty validators always refuse, so one late answer from the only holder ended the download. And a witness's first piece did not count as progress, while its second came after the alarm.
- **Fix.** A chunk is not given up while a peer that has lately sent one has not refused it, up to the minute of silence. A piece counts by its end, and has 64 KiB instead of 256.
- **Tests.** `a_pause_of_the_only_holder_of_a_snapshot_costs_none_of_what_has_come`, and `copies_are_overdue_only_when_no_witness_gets_further_with_them`, now with pieces of 64 KiB.
- **Cost.** If a supplier falls silent just as the others prune the snapshot, a newer one is begun up to a minute later. Witnesses give back a quarter as much in each round trip.

## What is left

We guessed that the refusals were the whole cause of 3. On the real programs, with the fix, 2 holds: no alarm, and an answer after 64 s. But 3 was still halted after 150 s, and the restored validator said `needs_operator`. The empty ones had received 48 MB each, and were replaying the witnesses' copies from block 1. Our test has the witnesses down, so it misses that.

By reading, the first block that a validator replays ends its fetch of the snapshot. That has no expected failure yet. Restoring the backup on every validator avoids it: 73 s, with no alarm.
