# handover 4: With two of four validators upgraded, lost witnesses cannot be replaced

**Fixed.**

- **Found by** an outside test of the upgrade.
- **How it showed.** Two of four witnesses were lost, and every operator named the new list. All four validators stayed `reappointing`, until a third was upgraded.
- **Cause.** Since [core 4](bug-core-4-reappointing-runs-on.md), a validator that lacks cosignatures votes for no block that moves the time on. A leader of c20f3a7e always moves it, and a choice of witnesses counts only in its member's own block. So only two of the three that were needed reached the log.
- **Fix.** Before version 3, a block that names witnesses may move the time on.
- **Rejected.** Excusing every block before version 3. One old leader would then run all the deadlines out, as in core 4.
- **Tests.** `lost_witnesses_are_replaced_while_only_half_of_the_validators_are_upgraded`, and the tester's script on both releases' programs.
- **Cost.** Under version 2, the time moves on once for each list that an old member names. A lying leader can move it in each of its blocks, as under c20f3a7e. From version 3 nothing changes.
