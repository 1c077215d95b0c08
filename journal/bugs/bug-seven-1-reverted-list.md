# seven 1: a reverted list of witnesses leaves blocks with no copy

**Fixed.**

- **Found by** an outside test.
- **How it showed.** Operators named four witnesses that never came up, and went back to the old four. A later restore of every validator stayed `rolled_back`, and only a declared loss went on.
- **Cause.** A [release](bug-operator-9-dismissed-witnesses.md) moved the dismissed witnesses past blocks that nobody had cosigned, and carried no copies. Appointed again, they went on from there, so they were the first to cosign blocks that they lacked. No release had this.
- **Fix.** A release carries the copies of the blocks that no quorum has cosigned, and its way reaches back to them.
- **Tests.** `a_restore_heals_after_operators_have_gone_back_from_witnesses_that_never_came_up`.
- **Cost.** A dismissed witness is sent a few more blocks, which it cannot read.
- **Rejected.** Releasing only at a cosigned head. Until the new list cosigns there is none, and a witness that was away needs one in order to be appointed again.
