# J10, J25, J103: a halt after a freeze, alarms on starved cores, and untried rate limits

**Open.** None was reproduced, and so nothing was changed.

- **Found by** reading [promise-check.md](../promise-check.md) and [forty-thousand.md](../forty-thousand.md).
- **J10.** One trial saw no new epochs after all validators were frozen for 200 ms, and kept no logs. `receipts_are_saved_and_epochs_settle_after_every_freeze_of_all_validators` now freezes the real programs five times, for up to 6 s, and passes. That trial also demanded new receipts, so a starved client would have failed it as well as a halt would.
- **J25.** Seed 7102 had never been run again. At ab9b6092 it held, on four cores that it shared with builds and tests: 135 faults, 10,650 transfers, no `MONEY` or `PROBES` line, and all 44 planted faults caught. Every relay's rows matched its users' channels to the byte. The seed fixes the faults and not the timing, so the first run's alarms stay unexplained.
- **J103.** `forty_thousand_relays_bond_within_five_minutes_on_four_validators_default_allowances` shows that joining needs no proof of work under the two limits on work. The limit on a port's time goes by real CPU time, and is still untried at that size.
