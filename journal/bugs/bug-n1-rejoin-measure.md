# N1: The lab times a node's recovery while churn still holds it down

**Fixed.**

- **How it showed.** `node_rejoin_epochs` counted to the run's end for a relay that had left for good before its fault ended.
- **Cause.** `Machine::restart` recorded a restart when the fault gave its hold back, though another hold kept the node down. The end of a full disk did the same.
- **Fix.** The restart is recorded when the last hold goes.
- **Tests.** `a_node_that_is_away_when_its_fault_ends_begins_to_recover_when_it_returns`, of the holds alone.
- **Cost.** None. A relay that leaves after its restart and before its first answer is still timed to its next answer.
- **Tries at breaking it.** Read only, for either order of a fault and an absence, and for two faults at once. Each records one restart, when the last hold goes.
