# C6: A false snapshot panics `Ledger::restore`

**Fixed.**

- **How it showed.** The `snapshot` fuzzer reached `Amount overflowed` within a minute.
- **Cause.** A bond's stake and earnings were added as amounts before the snapshot's sums had been checked.
- **Fix.** They are added as `u128`.
- **Tests.** `a_false_snapshots_bond_that_no_amount_can_hold_is_counted_without_a_panic`. The fuzzer's input is kept too, but is of an older format.
- **Cost.** None.
- **Tries at breaking it.** Read only: the other sums that `restore` checks are all wide or saturating.
