# N78: Two validators that come back at new addresses never end a halt

**Fixed.**

- **Found by** a tester of the operator's tools.
- **How it showed.** Two of four started from their keys on new machines. Every other member reached both, and the ledger was still halted after 120 s. For members who had joined later, editing the network files did not help.
- **Cause.** A wiped validator that is needed votes only once every member answers it. Each dialled the other at its address in the ledger, which cannot change without a quorum.
- **Fix.** While the log stands still, validators pass on where each peer listens and has called from (`net/whereabouts.rs`). A silent peer is dialled at each address that it may have in turn, the network file's included.
- **Tests.** `two_validators_that_come_back_elsewhere_with_only_their_keys_find_each_other`. The tester's case now recovers.
- **Cost.** One new kind of gossip, sent only in a halt. Each false address from a liar delays a meeting by 6 s. A member can have others dial an address of its choice, as it already could through the ledger.
- **Tries at breaking it.** A tester moved two or three of four, wiped or not, and two later members. The halt ended in 9 to 31 s in all four runs. NAT and liars were not run.
