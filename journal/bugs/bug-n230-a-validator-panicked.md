# N230: a validator panicked under a crowd

**Open.** One of 31 validators once exited with a panic, while they shared one overloaded machine and 700 channels a second were asked for. The cause is not known.

- **Found by** `tollgate-lab crowd --validators 31 --regulars-per-s 700`, on a build from just before purses were merged. The validator's log was not kept.
