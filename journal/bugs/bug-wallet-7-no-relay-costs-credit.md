# wallet 7: Finding that no relay is listed costs credit

**Partly fixed.**

- **Found by** an outside test.
- **How it showed.** Each try cost about 25 passes, where the guide said that nothing was paid.
- **Cause.** Passes were bought 24 at a time, and only a pass shows whether a relay is listed.
- **Fix.** The first is bought alone.
- **Tests.** `finding_no_relay_costs_at_most_one_pass`. `finding_no_relay_costs_nothing` is expected to fail.
- **What failed, and wrong guesses.** The roster is free to read, but lacks a relay that joined in this epoch, which is the founder's very case.
- **What is left.** One pass, of 1 MB, for each try that is over 6 epochs after the last.
