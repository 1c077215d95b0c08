# N105: A validator that restarts during a halt cannot help a relay that moves

**Partly fixed.** In a halt, a relay that moves is not found through validators that have restarted and whose disks are empty, or once its user's pass is a day old; and one with an old disk still serves and lists a relay that has since left, while its stake is locked.

- **Found by** a tester of the fix for [S2](bug-s2-unreachable-without-the-ledger.md).
- **How it showed.** With two validators of four down, and one or both of the others restarted, a prepaid exit moved. Its user got no page in 70 s.
- **Cause.** A validator that restarts with no quorum is never caught up, and refused everything but `Network` and `Validators`. Serving a pass also takes the directory's secret and the gateway key, which a quorum signs, and which were only in memory.
- **Fix.** It answers `Sighting`, which needs no state. It keeps both secrets on disk, encrypted under its key, and serves the directory once it has had no block for 5 s.
  Its disk may be old, so it lists only relays that have announced since its start, never says that a relay has no stake, and answers nothing else, sealed or not.
  It honours a pass only if that is still good by its own clock too.
  It has no certified checkpoint either, so a client shows its pass without one.
- **What is left, and why.** An empty disk has neither secret, and only a quorum can sign them again. An old disk does not know who has unbonded since, and to refuse every relay would undo the fix.
  It gives such a relay its rendezvous, and lists it if it announces itself. With an old disk and a clock that is behind as well, it can still honour a pass that has run out.
- **Tests.** `a_validator_that_restarts_in_a_halt_tells_a_relay_its_address`, `a_validator_that_restarts_in_a_halt_serves_its_directory` and `a_validator_with_an_old_disk_honours_no_pass_that_has_run_out`.
  Expected to fail: `a_validator_that_loses_its_disk_in_a_halt_serves_its_directory` and `a_validator_with_an_old_disk_serves_no_leaver_whose_stake_is_still_locked`.
- **Cost.** Two small files. A relay that moved before the restart is listed only after its next announcement, within 2 minutes.
  A pass cannot be renewed in a halt, so within a day of its start only validators that have run through it still take one.
- **Tries at breaking it.** With a restarted, wiped or returning validator in a halt beside one that ran on, a tester's moved exit served in 7 to 11 s. The second fix has had none yet.
  A reviewer saw that an old disk judged a pass's age by its old ledger alone. The third test showed it, and the clock is now asked too.
  With both remaining validators restarted, on current or old disks, a tester's two moved relays were served within 4 s.
  In a later tester's halt, with both remaining validators restarted, a wiped and moved relay served in 16 s.
- **J71.** An old disk vouched for a bond for ever, even once the relay could have taken its stake away. A validator that is not caught up now does so only while its last block is under `unbond_epochs` old by its own clock: `a_validator_with_an_old_disk_serves_no_relay_that_has_left`. The cost is that after a day's halt, relays can announce themselves and find a rendezvous only at validators that have run through it.
