# J6: a quorum that loses its disks in an era's first moments halts the log

**Fixed.**

- **Found by** reading, as what N310 had left. An outside test then met it.
- **Cause.** A snapshot under a retired key needed more members behind it than may lie, and there was one. An era's first snapshot could be replaced while it waited to be written. A member with no certified list showed nobody the eras.
- **Fix.** On a log that has stopped, one member's snapshot from before the era is taken once every other member has answered that it has no other. An era's first snapshot keeps its place. A member with no list shows the last eras.
- **Tests.** `one_member_brings_back_a_quorum_that_lost_its_disks_before_the_eras_first_snapshot`. The other two changes have no test of their own.
- **Cost.** If the only disk left is that of a liar who holds a retired quorum's keys, its snapshot is taken.
- **What failed, and wrong guesses.** N310 guessed that an era would have to name the snapshot before it. Telling a member that is silent from one that has nothing was enough.
