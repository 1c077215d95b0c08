# J15, J16, manual 4.4: what cannot be checked once the data is gone

**Partly fixed.** All three were found by reading. No fix is possible for what is left.

| | What it said | Now |
| --- | --- | --- |
| J15 | A survivor that has not exported is not checked, and founders with no survivor can begin from a false state | Closed by [eras](../eras.md) and [declared losses](bug-operator-2-export-ignores-known-height.md). Only a survivor that exported this very handover approves it. Without over a third of them, the restart carries a declared loss, and no node follows it unless it is given the new file: `a_restart_takes_over_a_third_of_the_members_and_a_quorum_of_the_witnesses`, `a_lone_survivor_restarts_only_with_a_declared_loss_which_verify_lists`. |
| J16 | A restart from `f` disks or fewer may be short or false, and two such groups can both restart | A certificate takes `n - f` disks, so the other `f` can look the same whether or not one more block was certified. Witnesses tell the two apart, if there are any. Nothing can stop people from publishing a file for another network, so users must choose whom to trust. |
| manual 4.4 | `verify` cannot check what a relay carries across a pruned or lost epoch | Its held pay and spare cap follow from that epoch's rows, of which only a hash is left. `verify` said that every later epoch "was checked in full". It now names this exception. |
