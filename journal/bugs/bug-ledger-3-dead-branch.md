# ledger 3: a witness gives back blocks that an earlier restore had dropped

**Fixed.**

- **Found by** an outside test.
- **How it showed.** One witness was 3 s ahead, and away during a restore. At the next restore, validators took its blocks, and exited with `does not follow`.
- **Cause.** Those blocks have genuine votes, and a validator took whichever copy came first.
- **Fix.** It takes blocks that more witnesses have given than may be faulty. Others wait until a quorum of witnesses has been heard and has had 5 s to answer, and never win against a later block at their height.
- **Tests.** `blocks_that_one_restore_has_dropped_do_not_come_back_from_a_witness_at_the_next`.
- **Cost.** A heal opens each copy twice. Each run of blocks that only one witness has takes 5 s more.
- **Rejected, and wrong guesses.** Having the witness delete its dead branch. When it jumps, it cannot tell that from having fallen behind, and it does not know where the branch began. Always demanding two witnesses would halt the log on the last block, which only one may have.
- **Tries at breaking it (heals 2).** The count came from the newest list alone, so one witness was enough once that had shrunk to three. The list at the lacking block now counts too: `blocks_that_one_restore_has_dropped_do_not_come_back_once_the_list_has_shrunk`.
  A lone witness was also believed after 10 minutes. That timer is gone, so operators who have only one left must name it as their witness before they export. And a heal from one holder waited 5 s for every run (heals 5), which is now 1 s after the first.
