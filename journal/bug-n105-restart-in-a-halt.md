# N105: A validator that restarts during a halt cannot help a relay that moves

**Partly fixed.** If every validator that is still up during a halt has restarted since it began, a relay that changes its address or port cannot be found until there is a quorum again, though its users have prepaid.

- **Found by** a tester of the fix for [S2](bug-s2-unreachable-without-the-ledger.md).
- **How it showed.** With two validators of four down, and one or both of the others restarted, a prepaid exit moved. Its user got no page in 70 s.
- **Cause.** A validator that restarts with no quorum is never caught up, and refused everything but `Network` and `Validators`.
- **Fix.** It answers `Sighting` too, which needs no state. So a move is found while one validator has run through the halt.
- **What is left, and why.** Serving a pass takes the directory's secret and the gateway key. Both are signed by a quorum and held only in memory, and a validator that has not caught up cannot tell whether its ledger is old. Keeping them on disk was not tried.
- **Tests.** `a_validator_that_restarts_in_a_halt_tells_a_relay_its_address`, and the tester's case with one restarted. Expected to fail: `a_validator_that_restarts_in_a_halt_serves_its_directory`.
- **Cost.** None.
- **Tries at breaking it.** With a restarted, wiped or returning validator in a halt, a tester's moved exit served in 7 to 11 s.
