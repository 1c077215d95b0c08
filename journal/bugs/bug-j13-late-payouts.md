# J13: payouts are late under overload, liars or slow disks

**Open.**

- **Found by** reading the journal.
- **How it showed.** With syncs of 250 ms a payout takes about 12 s. At three times Driftway's load it took up to 10.5 s.
- **Cause.** Settling takes several blocks in a row, and each block several syncs in a row. The grace also waits for a backlog, since closing it early would shut claims out.
- **Tests.** `relays_are_paid_within_five_seconds_though_every_disk_is_slow` is expected to fail. `wrong_clocks_and_slow_disks_shut_no_claims_out` and `liars_who_censor_and_hold_out_shut_no_claims_out` show that the pay is late, and whole.

## What stands in the way, on slow disks

We logged each sync of one validator in that test, where all ten disks become slow 3 s before the end.

| What it waited for | Seconds |
| --- | ---: |
| Views that timed out, until the median of the last seven steps had followed the disks | 7, of which 4 came after the end |
| Each later view: three syncs of the votes' journal and one of the block's cache, and the trips | 1.3 to 1.6 |
| From a block's proposal until it is executed, with two more syncs for its finalization and its archive | 2.6 |

We had meant to group a block's syncs. But all of those are inside Commonware's simplex and marshal, and each vote must be synced before it is sent. A payout needs one final block past the end and then the settling block, so it takes over 5 s even with perfect timeouts.
Timeouts that followed the disk's own sync time would save about 4 s, once, after a sudden change on every disk together. That was not built.
