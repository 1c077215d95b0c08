# N105: A validator that restarts during a halt cannot help a relay that moves

**Fixed.**

- **Found by** a tester of the fix for [S2](bug-s2-unreachable-without-the-ledger.md).
- **How it showed.** With two validators of four down, and one or both of the others restarted, a prepaid exit moved. Its user got no page in 70 s.
- **Cause.** A validator that restarts with no quorum is never caught up, and refused everything but `Network` and `Validators`. Serving a pass also takes the directory's secret and the gateway key, which a quorum signs, and which were only in memory.
- **Fix.** It answers `Sighting`, which needs no state. It keeps both secrets on disk, encrypted under its key, and serves the directory once it has had no block for 5 s.
  Its disk may be old, so it lists only relays that have announced since its start, never says that a relay has no stake, and answers nothing else, sealed or not.
  It has no certified checkpoint either, so a client shows its pass without one.
- **Tests.** `a_validator_that_restarts_in_a_halt_tells_a_relay_its_address` and `a_validator_that_restarts_in_a_halt_serves_its_directory`.
- **Cost.** Two small files. A relay that moved before the restart is listed only after its next announcement, within 2 minutes. A validator with an empty disk has neither secret, and cannot help until there is a quorum.
  One with an old disk judges a pass's age by its old ledger, and so may honour one that has run out.
- **Tries at breaking it.** With a restarted, wiped or returning validator in a halt beside one that ran on, a tester's moved exit served in 7 to 11 s. The second fix has had none yet.
