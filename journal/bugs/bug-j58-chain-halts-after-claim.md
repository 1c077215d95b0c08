# J58: a halt of the token's chain gives a dishonest buyer both halves

**No fix possible** unless the chain or the ledger reads the other.

- **Found by.** An outside reading of this journal.
- **How it showed.** The claim is in the public pool, and no block comes for the 3 hours or more until the deadline. The buyer unlocks the credit with its preimage, and is refunded too.
- **Cause.** The vault's deadline is a time, and the lock's is counted in the ledger's epochs. Neither side can see the other.
- **Tests.** `a_halt_of_the_chain_from_the_claim_until_the_deadline_does_not_give_the_buyer_both_halves`.
- **Cost.** The test is expected to fail.
- **What failed.** We gave the swaps' model a deadline in blocks, so that a halt stops the vault's clock. That test then passed. But a seller who holds her claim back through a halt of 48 hours took her credit back, and then claimed the tokens too; at 4 and 24 hours she could not. `nobody_loses_under_random_crashes_halts_reorganisations_and_lost_messages` failed as well, at seed 22. So it only moves the loss, and was not kept.
- **No fix is possible with the released contract.** A seller may vanish once she is paid, so what her claim shows must be enough for the buyer to take the credit. The claim is public before any block has it, and the ledger cannot see whether one does. The contract refunds after its deadline, whatever the ledger has done.
- **Nor with another, for halts of any length, while neither side can read the other.** Each side then knows only its own clock, and what the two parties send it. Each party must get her money back if the other vanishes, so each side has a timeout. Some message is the first to complete one half, and shows what completes the other. If the side that it was sent to halts before it runs, the other half completes. After the halt, either that side's timeout has passed, and its sender loses both halves, or the halt has stopped that clock, and she could have held her message back until the other side's timeout and kept both. A design chooses only which halt is the dangerous one, and how long it must be.
- **A wrong guess.** We had sketched a commitment on the chain that ends the vault's deadline, after which the ledger decides. But the ledger cannot see that commitment, so the seller must release the credit afterwards, and if she vanishes first the tokens are stranded for ever. What would work is a contract that checks the validators' certificates, or validators who follow every token's chain.
- **Two more, reasoned and not built.** The ledger could delay an unlocking, and let an unpaid seller object. But it cannot tell her from a paid one who lies, who would then keep both halves with no halt at all. Burning disputed credit removes the gain, and not the honest side's loss. Sending the claim to a private pool hides it only from buyers whom that pool's operator does not tell, and a node need not offer one.
