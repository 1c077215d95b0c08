# turns 2 and 4, checks 3: finds that have no test yet

**Open.** Outside tests found them all.

- **turns 2.** With all relays blocked and no detour, each start costs 6 fees. By reading, `passes_in_block` counts only once a detour has been taken. Our test failed for another reason, and was left out.
- **turns 4.** With two busy devices on one wallet and a round trip of 240 ms, one has all its connections reset. By reading, `add_channel` ends the session when a relay calls a renewed channel closed, though the other device may have used it up. It showed in 5 runs of 7, and in 2 of 9 before wallet 19's last fix. We tried forgiving two such renewals, but no test of ours failed without that, so it was left out.
- **checks 3.** The check of the promises failed on five seeds of five at 29e6cc01, on a machine with a load of up to 185. None is traced, so neither the load nor a regression is ruled out.

| Seed | Violations |
| --- | --- |
| 5611 | `FEES`, like J52 |
| 5612 | `STALE` by 1 MB, like J113 |
| 5613 | `INVITE` (a newcomer lacks 73 MB), `SHOWN`, `FEES`, `MONEY` |
| 5614 | `P5` (an upload timed out), `STALE` |
| 5615 | `P5` (a user was cut off in a halt), `SHOWN`, `TRUST`, `MONEY` |

In both `MONEY` cases, exactly 64 or 256 MiB had left the account of a wallet that had just been restored, and the restore's own total still counted it. Our guess is a withdrawal that was under way as the restore ended. b125dfd5 changed how a restore ends, so look there first. We did not check whether the wallet's next run finds those notes.

`an_export_that_would_have_to_guess_what_a_reclaim_paid_needs_a_declared_loss` failed once in four runs under load, because its export found a final block's batch missing. That is not traced either.
