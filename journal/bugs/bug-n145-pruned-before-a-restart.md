# N145: After a restart of the network, nobody could fetch the epochs that its survivors had pruned

**Fixed.**

- **Found by** a tester of the operator's tools.
- **How it showed.** Two survivors that had pruned old rows restarted the network with five newcomers. The newcomers stayed `backfilling`, `tollgate verify` could not prove epoch 0, and an approved nominee was never admitted. One survivor among four founders showed the same.
- **Cause.** A validator took an epoch without its rows only on the word of `f + 1` members that had pruned it. The survivors can be `f` or fewer of the new committee, and a newcomer's silence counted for nothing.
- **Fix.** A validator that is itself looking for an epoch now says so, with an empty chunk. For an epoch from before a restart, one member's pruned file is taken if all the others have pruned it or lack it; after a minute, all but `f`. The newcomers then say "pruned" too, which is what `verify` needs. The word of a candidate, which used to count, no longer does.
- **Tests.** `newcomers_to_a_restart_get_the_epochs_that_the_only_survivor_has_pruned`.
- **Cost.** A new meaning for an empty chunk. If every survivor that has an epoch's rows is away for the first minute, and another member shows it pruned, the newcomers do without those rows. The survivors keep and serve them.
- **Tries at breaking it.** With one survivor of four, and two of seven, a tester's backfill, `verify` and admission all passed.
