# N119: After the ledger's time falls behind, a relay that moves with an empty disk is ignored

**Open.** If the ledger's time has fallen behind, as when all validators boot in 1970, a relay that then loses its disk and changes its address is listed at the old one for as long as the lag, and at most 12 epochs.

- **Found by** a tester of the fix for N83.
- **How it showed.** After a halt of 150 s that the ledger did not count, the relay's score was withheld for 13 epochs of 10 s, and a new user waited 144 s. Its `/health` said 200.
- **Cause.** A descriptor's serial is a time, and one announcement in the halt left it ahead of the ledger's. An empty disk starts from the ledger's time, and the directory drops the lower serial in silence.
- **Fix.** Not tried yet. A validator could answer with the descriptor that outranks this one, and the relay go on from its serial.
- **Tests.** Expected to fail: `a_relay_whose_serial_ran_ahead_of_the_ledger_is_heard_after_it_loses_its_disk`.
- **Cost.** None.
- **Tries at breaking it.** None yet.
