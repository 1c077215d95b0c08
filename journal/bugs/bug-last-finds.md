# turns 2 and 4, checks 3: finds that have no test yet

**Open.** Outside tests found them all.

[turns 2](bug-turns-2-restart-without-a-detour.md) and [turns 4](bug-turns-4-repeated-orders.md) are fixed. So is [the user cut off in a halt](bug-checks-3-channel-given-back-in-a-halt.md). The upload that timed out is [checks 2](bug-checks-2-slow-uploads.md), and `FEES` is [J52](bug-j52-extra-passes.md).

- **checks 3.** The check of the promises failed on five seeds of five at 29e6cc01, on a machine with a load of up to 185.

| Seed | Violations |
| --- | --- |
| 5611 | `FEES`, like J52 |
| 5612 | `STALE` by 1 MB, like J113 |
| 5613 | `INVITE` (a newcomer lacks 73 MB), `SHOWN`, `FEES`, `MONEY` |
| 5614 | `P5` (an upload timed out), `STALE` |
| 5615 | `P5` (a user was cut off in a halt), `SHOWN`, `TRUST`, `MONEY` |

`MONEY`, `SHOWN`, `INVITE`, `TRUST` and `STALE` have since been [traced](bug-checks-3-credit-unaccounted-for.md).

`an_export_that_would_have_to_guess_what_a_reclaim_paid_needs_a_declared_loss` failed once in four runs under load, because its export found a final block's batch missing. That is not traced either.
