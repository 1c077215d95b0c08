# J1, J7: overload may outlast its cause, and memory may not level off

**Open.**

- **Found by** reading [whole-runs.md](../whole-runs.md). Both were seen only with 31 validators on as many machines.
- **Tried.** `scenarios/long-day.toml` on one machine, with 4 validators, 15 s epochs, 5 shared cores and a lightly optimised build. Each is one run, and neither had a violation.

| Run | Result |
| --- | --- |
| 12,000 users and 240 relays. For 60 s every validator was stopped for 190 ms of each 200. | Payouts took 40 and 35 s. After the release they took 5.0, 3.0 and 2.0 s, and stayed there for ten epochs. Memory went from 0.20 to 0.25 GiB, and back to 0.23. |
| 4,000 users and 80 relays, for 48 epochs | 0.18 GiB at epoch 7, 0.19 at 19, and 0.20 from 39 to 47. |

- **What that shows.** At this size, overload ends with its cause. The first run's `payout_wait_max_s` was 211, which is not traced. Memory still crept by about 0.5 MiB an epoch, and the run is too small to tell a leak from caches that fill.
- **Tests.** `overload_ends_with_its_cause_though_callers_give_up_and_ask_again_throughout` passes: answers fall below a tenth while validators are starved, and are back a minute later. It models only the cost of messages, and not the ledger's thread. No test is expected to fail, since neither fault has been reproduced at a size that a test can run.
