# owners 7: A restart of the network drops every census figure

**Fixed.**

- **Found by** an outside test.
- **How it showed.** After a restart with no loss, the census stayed in force, and no relay had a figure until the next.
- **Cause.** A restart changes every prefix's tag, and a figure ends when its relay's tag changes. The fix for operator 13 covered only scores.
- **Fix.** From version 3, figures follow the same rule as scores: a new tag in the two epochs after a restart is no move. `tollgate verify` finds those epochs in the chain of eras.
- **Tests.** `figures_outlast_the_new_tags_of_a_restart_and_not_a_later_move`.
- **Cost.** A relay that really moves in those epochs keeps its figure until the next census.
