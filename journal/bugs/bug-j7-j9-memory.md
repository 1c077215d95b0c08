# J7, J9: a validator's memory does not level off

**Partly fixed.**

- **Found by** reading [whole-runs.md](../whole-runs.md). [Runs of 48 epochs](bug-j1-overload-and-memory.md) could not tell a leak from caches that fill.
- **How it showed.** Four simulated validators ran for 50 and for 200 epochs of 5 s under heaptrack, with a claim and a read each second. Each grew from 5.2 to 8.5 MB. The difference, by the stack that allocated it:

| Where | Growth for each validator | Bound |
| --- | ---: | --- |
| The hash chain's links | 1.0 MB | 16,384 blocks |
| Its own partial signatures | 0.8 MB | 65,536 |
| Agreed statements | 0.8 MB | 16,384 |
| Checkpoints | 0.3 MB | 4,096 |
| Tasks of terms that were over | 0.25 MB | **None** |
| Epochs' summaries and roots | 0.1 MB | **None** |

- **Cause.** At a term's end simplex was aborted, but the automaton that builds its blocks was its sibling in the tree of tasks. A task that had prepared a block for a view that never came waited for ever for it to be sent, and kept the term's table of proposals.
- **Fix.** Both are children of one task, which the term's end aborts.
- **Tests.** `no_task_outlives_its_term`: without the fix, 63 tasks became 82 in 2 minutes. Expected to fail: `old_summaries_leave_the_memory`.
- **Cost.** None.
- **Wrong guesses.** The test first compared the most tasks of 20 early seconds with the fewest of 10 late ones, and passed with the leak. A block's own tasks were more than a minute's leak.
- **A longer run.** With the fix, and reads only, a validator held 15.9 MB after 1,000 epochs. The first 200 epochs' rate would have made that 26. The largest cache fills at about 2,000 epochs, and the run was stopped before that, so a level was not seen.
- **A run of the programs.** Four validators served one user for 1,800 epochs of 1 s. Each one's anonymous memory grew from 117 to 131 MB: by 10 kB an epoch until block 16,384, and by 4 kB an epoch after it. The largest cache was still filling, so again no level was seen.
- **A run past the caches.** Four validators, one witness and an idle user ran for 4,200 epochs of 1 s. Each validator's anonymous memory was 115 MB at epoch 60, 136 at 1,200, 147 at 3,000 and 148 at 4,200. So the growth fell from 19 kB an epoch to 0.9, which is about what J9 explains.
- **What is left (J9).** Summaries and roots take about 650 bytes an epoch, or 34 MB a year. The copy in memory is also what mends the file of summaries, so it cannot simply go. From version 4, memos and closed batches of gifts move to [the archive](../archive.md), whose entry has six hours of `pace`. The leak is far too small to explain Driftway's 0.2 GiB an epoch. That run lasted 40 minutes, and channels leave the memory only after an hour's idleness, but nothing has run for longer at that size.
