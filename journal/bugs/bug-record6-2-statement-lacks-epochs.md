# record6 2: After a partition, a relay's statement lacks epochs for ever

- **Found by** an outside test.
- **How it showed.** A relay was cut off together with one validator. Its spreadsheet then had 200,024 of 12,200,036 signed bytes.
- **Cause.** Any error but `Unreachable` counted as the network's answer, so four of a stalled validator's `NotYet` made an epoch unavailable. The relay then skipped half of all missed epochs, and never went back.
- **Fix.** A failure counts only if validators say that they have no such row, or if the ledger answers a fresh question. `Busy` takes 64 tries. And once an epoch the relay asks for the rows that are missing between those that it has, back to 144 epochs or the first that is pruned. That also mends recent gaps from before the upgrade.
- **Cost.** One more read of the account for each failed try at an overdue row.
- **Tests.** `a_relay_that_is_cut_off_together_with_a_validator_skips_no_row`, `rows_that_no_validator_could_show_are_fetched_once_one_can`.
