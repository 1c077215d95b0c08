# upgrade 1: `verify` accuses honest validators after an epoch with no committee

**Fixed.**

- **Found by** an outside test.
- **How it showed.** With a census in force, no prober was staked for an epoch in which a relay moved. `verify` then said for good that this epoch broke a rule.
- **Cause.** It fetched an epoch's draw only if a row had a committee. The ledger had a draw all the same, and its roster decides which relays have moved or left.
- **Fix.** For such an epoch it asks every validator for the draw. It takes there to be none once more than may lie say so, or all that have the rows.
- **Test.** `a_draw_that_gave_no_committee_is_fetched_and_one_validator_alone_cannot_deny_it`.
- **Cost.** One request to each validator for each epoch without committees.
