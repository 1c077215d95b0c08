# record 6: a restored quorum and its survivor wait for ever

**Partly fixed.**

- **Found by** an outside test.
- **How it showed.** Three validators were restored just after the fourth had learnt of a final block. All four stood one block short of it.
- **Cause.** The survivor had the block, and gave it to the others. Only the lost disks had its batches. No witness had cosigned it, so nothing in it was ever confirmed.
- **Fix.** From version 3, the members *write off* such a block, and execute it with no batches. Each first hears from all that they lack the same batch, and each restored one from a quorum of witnesses that they have not got so far. Then every member signs a pledge, and never executes the whole block afterwards. The hash chain gets another link for it, so a stray disk that has the batches is found to be `forked`.
- **Tests.** `the_log_goes_on_past_batches_that_nobody_has_and_no_witness_cosigned`, which fails every time without the fix, and `no_batch_is_written_off_while_the_witnesses_that_have_it_are_away`.
- **Cost.** One hash of each block's payload. A new request between validators, and the file `committee/write-offs`.
- **What failed, and wrong guesses.** Dropping the block was rejected, since the restored members' own votes, which the survivor shows them, make it final again. A quorum's certificate in place of pledges was rejected too: a liar could give the batch to the one member that had not signed.
- **What is left.** The log still halts, without a fork, if there are no witnesses, if a member is away, or if the batch turns up after only some have pledged. It also halts if the survivor has the final votes and nobody has the block itself, since consensus cannot build on a parent that it lacks: [a restart](../recovery.md) then loses nothing. Going on would mean that every member unlearns a genuine finalization, which a liar could show again at any time, so it takes a new log. With witnesses, restoring the survivor too heals it with no loss: `witnesses_heal_a_log_that_is_stuck_at_a_lost_block_once_its_survivor_is_restored_too`. Without, it takes a restart of the network.
