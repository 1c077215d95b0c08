# J96 to J98: what the upgrade from format 1 leaves

**Open.** All were found by reading the journal, and no fix was built.

| | What happens | Verdict |
| --- | --- | --- |
| J96 | With two epochs in a row lost, the older one's root is zero, and a copy that turns up is refused | Expected to fail: `two_epochs_in_a_row_that_an_upgrade_found_lost_are_taken_when_they_turn_up`. The newer one's summary does give that root. But each era commits to the ledger's roots, zero included, so a node could not check the epoch. It would take a transaction that mends the root. |
| J97 | Traffic stops while all nodes upgrade together, and old epochs' JSON gains three fields | No fix possible. Both programs are released: e217baac speaks only its own protocol, and readers of c20f3a7e rely on those fields. The [procedure](../../docs/operations.md#upgrading-from-format-1) says that all stop, and no certified value changes. |
| J98 | With pruned rows, a relay's statement can count too little | Expected to fail: `nothing_is_left_out_when_the_shared_rows_are_gone_and_the_ledger_has_gone_on`. Two sums that overlap do not give their union. The relay could fetch the rows after its own last one, while validators have them. Its pay is not affected. |
