# tools5 5: A relay that leaves and comes back never shows its last pay

- **Found by** an outside test.
- **How it showed.** The ledger had paid 4.0 MB, and the statement said 1.0 MB for good, in 5 starts of 12.
- **Cause.** The ledger had dropped the relay's totals. If that answer came before the missed rows, the sums jumped past them. The same happened when the totals had begun anew, or when the relay's first pay came after its stop.
- **Fix.** Totals are taken only once the relay has read, or passed over, every row before their first epoch. The rows in between are added.
- **Cost.** Such a relay's statement is behind until it has read those rows. A statement that is short already stays so.
- **Changed tests.** Two unit tests took totals across rows that had not been read, which is this bug. One now has those rows and expects their pay. The other passes over them first.
- **Test.** `pay_that_came_after_a_relay_had_left_is_counted_though_the_ledger_has_dropped_its_totals`.
