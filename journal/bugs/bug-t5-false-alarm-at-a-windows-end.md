# T5: A false alarm at the end of a claim window

**Fixed.**

- **How it showed.** A channel that was first acknowledged two epochs before its claim window ended was reported lost when it lawfully went.
- **Cause.** With no known cause to close, the checker owed a channel `closed_epochs` from its first acknowledgement, whatever its window. A sibling: the reader dated a validator's 404 by the epoch that it knew before asking, which could be too low.
- **Fix.** Such a channel is owed its claim window, no more and no less. A 404 is dated by that validator's status afterwards, and is dropped if it then gives none.
- **Tests.** `a_channel_first_claimed_late_in_its_window_may_go_when_the_window_ends`. The sibling was found by reading, and has no test.
- **Cost.** One more request for each 404.
- **Tries at breaking it.** Read only. The later date can excuse a 404 that comes an epoch early, but only from one validator; a read through the log is dated exactly. No false alarm was found.
