# tools 8: a validator that returns after a restore crashes the others, for good

**Fixed for an honest validator.** A liar can still stop one for a moment.

- **Found by** an outside test.
- **How it showed.** Three of four validators were restored, which dropped final blocks that no witness had cosigned. The fourth came back with those. The three fetched them, exited with "block 47 does not follow the snapshot", and did so again at every start.
- **Cause.** A dropped block has genuine votes, and the marshal stores any block with a valid finalization before anyone looks at its parent. There were four ways in: the fetch of a higher block, a floor, a certificate of a later view from a member that was only cut off, and a repair.
- **Fix.** Peers name their last final block to each other, and each looks that height up in its own log (`engine/src/consensus/branches.rs`). Blocks, floors, votes and certificates are taken only from a peer with no conflict. A validator that conflicts with over a third of the members says that it is astray, which protects one that is still before the fork. And a stored block that does not follow is now damage: the log is set aside, and put back only up to the fork. That also heals a disk which 30d6a837 has spoilt.
- **Tests.** The four in `engine/tests/engine/dropped_branches.rs`, and `blocks_of_another_branch_are_not_put_back`.
- **Two siblings that the tests found.** A conflict was forgotten once the new log had passed the old one's end. And a member that restarted beside the stray was shown its own votes from the dropped branch, took them for lost ones, and halted the log. The stray now counts as absent there.
- **Cost.** 70 more bytes in each report (as a message of its own, it kept starved validators from settling), and a lookup in the archive four times a second for each peer that is not voting. Certificates from a peer are dropped for the first round trip of a life. Validators of 30d6a837 ignore the message, and are trusted as before.

## Options

| Option | Verdict |
| --- | --- |
| Fetch only up to the height that `f + 1` members report | Rejected on paper. At a term's end one member may have the only finalization. A height also says nothing of which branch the asked peer is on. |
| Trust only peers that have seen their nonce in a final block | A wrong guess. A member that was cut off during the restore has seen its own. |
| Check the parent as a block arrives | Works only for the next block. The marshal asks for the highest first, and fills the gap backwards. |
| Fetch forwards, by messages of our own | It would stop a liar's blocks too, but not its certificates. Peers of 30d6a837 do not speak it, so a liar could claim to be one until version 5. |

## What is left

A liar that kept a dropped branch can say that it has no conflict, while the new log is in the same term and has not passed that branch. Its victim sets its log aside and goes on, or exits if that happens twice in 10 s, and starts again. The cure is that a restore makes the old votes void, which changes what validators sign.
