# seven 2: after two changes of the witnesses, the middle list's copies are refused

**Fixed.** But 16 strangers, or a run of blocks over 8 MiB, still need operators.

- **Found by** an outside test.
- **How it showed.** The list went from A to B and back. Validators that were restored from before that stopped one block short of B's appointment, though B was running.
- **Cause.** Only B had the blocks that appointed it. Copies were taken only from the disk's list, the configured one and the furthest head's.
- **Fix.** A validator that has lacked a block for 10 s asks up to 16 other callers too, as *guests*. Copies are sealed and carry their votes, so the one risk is [a dropped branch](bug-ledger-3-dead-branch.md). Guests therefore count towards no agreement. Their blocks wait like any lone witness's, are taken 16 at a time, and never win against a later block at their height.
- **Tests.** `a_restore_heals_through_witnesses_that_neither_the_backup_nor_the_newest_head_names`.
- **Cost.** Strangers can make a stuck validator hold about 130 MB, and try to open it. If they take all 16 places, or a run of blocks is over 8 MiB, operators must still name the middle list.
- **Rejected.** Taking copies from the lists that members have named so far. If A died first, B alone has the blocks before anybody named it. And B's own head proves nothing once it has been released.
