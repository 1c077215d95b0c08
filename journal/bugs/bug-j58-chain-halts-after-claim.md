# J58: a halt of the token's chain gives a dishonest buyer both halves

**Open.**

- **Found by.** An outside reading of this journal.
- **How it showed.** The claim is in the public pool, and no block comes for the 3 hours or more until the deadline. The buyer unlocks the credit with its preimage, and is refunded too.
- **Cause.** The vault's deadline is a time, and the lock's is counted in the ledger's epochs. Neither side can see the other.
- **Tests.** `a_halt_of_the_chain_from_the_claim_until_the_deadline_does_not_give_the_buyer_both_halves`.
- **Cost.** The test is expected to fail.
- **What failed, and wrong guesses.** These were reasoned through, and not built. A deadline in blocks protects the seller, but a long halt then outlasts the lock, and a dishonest seller takes her credit back and claims too. A deadline in both only moves the limit to about a day, and needs a new contract. With the deployed contract no fix is possible: it refuses a claim after a time, and a claim shows its preimage before any block has it.
- **A design that should work.** We had thought that any commitment needs a timeout of its own. It does not, if the ledger decides. The seller commits on the chain with the buyer's consent, and shows no secret. That ends the vault's deadline. The vault then pays the seller for a secret that the buyer shows to take the credit, and refunds for one that the seller shows to take it back. It needs a new contract, a new kind of lock, and a buyer who can see the commitment, and was not built.
