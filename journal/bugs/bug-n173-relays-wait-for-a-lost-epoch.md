# N173: Relays waited for ever for an epoch that a restart had lost

**Fixed.**

- **Found by** a tester of the fix of [N164](bug-n164-damaged-before-a-restart.md).
- **How it showed.** The only survivor of a restart had lost the file of epoch 3. A relay that had been off since before it stayed at epoch 2 of 30, with 22 MB shown as settling. One with a quota and a new disk stopped its recount there, at 2.7 MB of the month's 14.3.
- **Cause.** Validators answered `CatchingUp` for a lost epoch, as one that is only behind does. And a relay went on without a row only if it had the summary.
- **Fix.** Validators answer nodes `Pruned` for a lost epoch's rows and summary. Once `f + 1` do, a relay goes on without both, and its recount postpones the row like any pruned one.
- **Tests.** `a_relay_that_missed_a_lost_epoch_goes_on_to_the_newest`; the validators' answer in `a_restart_keeps_the_summary_of_an_epoch_whose_rows_are_damaged_and_waits_for_no_lost_file`.
- **Cost.** As with pruned rows, that epoch's bytes are missing from a recount. The time at which the relay's page says that it ended is an estimate.
- **Tries at breaking it.** In the first case, run again, both relays were up to date within seconds, and the recount had 14.6 MB of 15.1.
  A tester's relays, with old and empty disks, passed two lost epochs in a row once all members were up, and not before ([N178](bug-n178-relay-behind-an-epoch-in-doubt.md)). Probers did not, until they too were told.
