# N196: A restart of the network erases a client's gifts from its history

**Fixed.**

- **Found by** a tester of the operator's tools, as a sibling of [N159](bug-n159-late-gift-not-listed.md).
- **How it showed.** After a restart, `wallet history` no longer listed a gift that the page had taken. One that was pasted in the halt was not taken until it was pasted again. No credit was lost.
- **Cause.** The wallet begins a new record for the new genesis, and its gifts went with the old one.
- **Fix.** The gifts move to the new record. They do not go back to a genesis that the folder has left, since the later network may have been false.
- **Tests.** `a_restart_of_the_network_keeps_the_gifts_that_were_taken_and_those_that_wait`. In the tester's case the second gift arrived by itself, and both were listed.
- **Cost.** If a restart from too few survivors lacks a gift's transfer, the client still counts that gift as taken, and only `wallet redeem` takes it again.
- **Tries at breaking it.** A tester's six clients kept and listed both gifts across a restart of the network.
