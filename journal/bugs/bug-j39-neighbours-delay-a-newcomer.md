# J39: Neighbours lower or delay a newcomer's score

**Open.**

- **Found by** [the attacks on the score](../score-attacks.md). An outside test once saw an honest relay that had missed its prefix's pulls get no share for five epochs, which may be the same wait.
- **Cause.** A pull takes all the links of a prefix, so the prefix has one budget of them, and a neighbour that keeps changing its key spends it.
- **Fixes considered.** To the ledger an honest newcomer is one more such key. A budget for each key lets a neighbour have everyone pulled for ever. A fee for a first pull would tell them apart, and is a new design. None was built.
- **Why backoff does not help.** The expected failure wants a pull for any key that has stayed 3 epochs. `a_neighbour_that_drops_its_pulls_or_changes_its_key_cannot_overspend_the_prefixs_budget` allows 32 pulls for 48 keys that each stay 5. Both can hold only if a first pull is paid for, or takes the newcomer's link alone.
- **Tests.** Expected to fail: `a_newcomer_is_scored_within_three_epochs_though_a_neighbour_has_spent_the_budget`. Its pay is held meanwhile, and not lost.
