# N310: A quorum that is rolled back just after an era begins cannot use the one current disk

**Fixed.**

- **Found by** `a_past_quorum_with_old_copies_of_everything_waits_though_nobody_else_can_reach_it`, which failed once on a busy machine. That run kept no log, so what follows is from a later one that failed at the same line.
- **How it showed.** Three founders with old disks stayed at height 14, as `rolled_back`, and the newcomer stayed `halted` at 319 with no peer. Nothing wrong was served, but the log never went on. Era 2 had begun at block 240, and cosignatures had been running up to 5 s behind the log.
- **Cause.** Receipts and epochs wait for their certificates however long those take. Two things that the founders needed did not, so the newcomer's disk had neither, 79 blocks into the era.
  - **The list of validators** is given up when the next term or epoch replaces it. A start drops a retired era's list, so the newcomer had none to show. The founders had been shown era 2, which names the newcomer, but only a list made them let anyone in.
  - **The era's first snapshot** was given up after 2 s, once the next was due. That left snapshots of era 1, and a retired key's snapshot is not taken from one peer.
- **Fix.** A validator that learns of an era ahead of its log lets that era's members in. An era's first snapshot waits 30 s for its signatures.
- **Tests.** `old_disks_that_are_shown_an_era_and_no_list_let_its_members_in` and `an_eras_first_snapshot_is_not_given_up_when_its_signatures_come_after_the_next_is_due`. Both are simulated, and both failed before the fix. The test that found it is unchanged.
- **How often.** That test, unoptimised, with its 100 s wait cut to 1 s, and with several copies on few cores, failed 3 times of 19 before the fix, and 0 of 37 after. Among the runs whose cosignatures lagged by 5 s, it is 3 of 9 and 0 of 10. The load was not the same in every run. Batches that had too little CPU to finish in time were stopped, and are not counted.
- **Cost.** If a quorum has skipped an era's first snapshot, the others' next one is up to 30 s late.
- **Wrong guesses.** That the last blocks' batches, or votes that the founders had forgotten, were to blame. In a simulation, 21 of 21 rollbacks at an epoch's settlement healed, once the era's list had been certified.
- **What is left.** Both need a quorum to lose its disks in an era's first moments, and both halt the log without forking it.
  - Until the first snapshot is sealed, one member cannot bring back peers that its log no longer reaches. Closing that would take an era that names the last snapshot before it.
  - A member with no list shows nobody the eras either. With no witnesses, the old disks then depend on a relay or a prober for them.
- **A gap in the fix,** found by reading. An era's first snapshot can still be replaced if the next falls due while the one before it is being written.
