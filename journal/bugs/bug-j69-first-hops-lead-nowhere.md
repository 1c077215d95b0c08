# J69: First hops that lead nowhere stall a user for a minute

**Fixed,** by earlier changes to the planner.

- **Found by** reading [paths](../paths.md), which admitted it.
- **What we ran.** Both of a two-hop user's first hops answer, and reach neither the ledger nor her exit. If she knows any other relay that is not a prepaid exit, she is served within a minute in each of 20 seeds. 5,000 fresh seeds of the simulation had no stall or lockout either.
- **Tests.** `with_two_hops_first_hops_that_answer_and_lead_nowhere_give_way_within_a_minute`, which passed with no change.
- **What is left.** One who knows only prepaid exits is [N26](bug-n26-locked-out-beside-prepaid-exits.md).
