# record5 lead: seven restored validators heal, vote, and stay halted

**Open.** It is what is left of [record 6](bug-record-6-lost-batches.md), with a retired validator as the survivor.

- **Found by** an outside test, once, in a run of 70 faults. The halt repeats from the saved disks.
- **How it showed.** All seven members were restored from backups of different ages, while a validator that had retired ran on. They healed to the witnesses' height, 2163, and voted. No block followed, even after a kill. Nothing confirmed was lost.
- **Cause.** We read the saved votes. Before the restore all seven had voted to finalize a block in view 126, the one after 2163's. No witness had cosigned it, and no validator could supply it. The retired validator had kept those votes, and showed each member its own. Five saved them as forgotten, and so refuse to skip that view, as they must. The other two voted to skip it, which is no quorum.
- **Not fixed.** The block was final, so going on means unlearning a genuine finalization. Record 6 says why that is unsafe. Ignoring a former member's copies of votes was weighed, and not tried: they are signed, and as true as a member's.
- **Way out.** With the retired validator stopped, the outside test emptied six of the seven data folders, and the log went on. Stop retired validators before a restore, or restore them too.
- **Test.** Record 6's expected failure, `the_log_goes_on_past_a_final_block_of_which_only_the_votes_are_left`. None has a retired survivor.
