# operator 8: a validator waits for the witnesses in its file

**Fixed.**

- **Found by** an outside test.
- **Cause.** Only the configured list was counted.
- **Fix.** A quorum of the witnesses in force is enough.
- **Tests.** `a_file_that_names_former_witnesses_does_not_hold_up_the_return_from_a_power_cut`.
- **Cost.** None.
