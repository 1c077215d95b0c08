# J13: payouts are late under overload, liars or slow disks

**Open.**

- **Found by** reading the journal.
- **How it showed.** With syncs of 250 ms a payout takes about 11 s. At three times Driftway's load it took up to 10.5 s.
- **Cause.** Settling takes several blocks in a row, and each block several syncs in a row. The grace also waits for a backlog, since closing it early would shut claims out.
- **Tests.** `relays_are_paid_within_five_seconds_though_every_disk_is_slow` is expected to fail. `wrong_clocks_and_slow_disks_shut_no_claims_out` and `liars_who_censor_and_hold_out_shut_no_claims_out` show that the pay is late, and whole.
- **What is left.** No fix was tried. It would take fewer syncs for each block.
