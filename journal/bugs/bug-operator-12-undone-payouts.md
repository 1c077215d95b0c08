# operator 12: After a declared loss a relay goes on showing the undone payouts

**Fixed.**

- **Found by** an outside test.
- **How it showed.** The relay's `/v1/epochs` had 980,140 for each of epochs 3 to 6, where the new ledger had 3,920,557, 0, 0 and 0.
- **Cause.** It read on after its last row, whichever log that was of.
- **Fix.** On a restarted network it first compares its newest rows with the ledger's, and drops them until one is equal. It then reads those epochs again.
- **Rejected.** Dropping every row after the restart's boundary. Nothing stored says which log a row is of, so each later start would drop good ones.
- **Test.** `after_every_disk_is_restored_a_declared_loss_costs_the_relay_nothing_and_nodes_report_it` now compares the rows.
- **Cost.** Two more requests at a relay's start.
