# late witness: one that is ahead returns just as restored validators first vote

**Fixed.** A validator that is cut off meanwhile must still be emptied.

- **Found by** tightening the test of [replays 3](bug-replays-2-3-dead-branch-again.md). It has been seen only in the simulation.
- **How it showed.** Every validator was restored, while one witness that held unconfirmed blocks was away. It returned after they had begun to vote, and before their first block was final. A validator then stopped with `does not follow the snapshot`. Nothing confirmed was lost.
- **Cause.** Its head made them `rolled_back`, and they took its blocks. Consensus was already running from the older block, and went on to finish a rival.
- **Fix.** A validator that votes on the word of a quorum of its witnesses takes neither head nor blocks from one that it had not heard by then. No quorum can have cosigned them.
- **Tests.** `a_witness_that_is_ahead_may_return_just_as_restored_validators_first_vote`.
- **Cost.** None while under a third of the witnesses are faulty.
- **Rejected.** Ignoring every later head would give up the last chance to stop disks that dismissed witnesses have vouched for. So a head that names another list still counts, as does one that a relay or a client shows. Telling consensus of the returned blocks is no cure, since the votes for the rival may be on their way.
- **Limits.** A validator that has not yet voted still takes those blocks. If it is cut off meanwhile from a quorum that votes, it is like any absent member with a final block beyond the witnesses' copies, and must be emptied.
