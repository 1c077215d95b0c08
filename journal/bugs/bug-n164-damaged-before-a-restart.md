# N164: One damaged epoch kept a restarted network from ever admitting a validator

**Fixed.** What is left is a limit: an epoch of which every copy is gone cannot be checked. `tollgate verify` names it, and checks every other.

- **Found by** the check of the promises.
- **How it showed.** The only survivor that had an epoch had one bit flipped in its rows, so the founders lowered `recent_epochs`, as [N116](bug-n116-export-without-a-recent-epoch.md) advises. Every validator then stayed `backfilling`, an approved nominee never joined, the epoch's summary was 503 everywhere, and `tollgate verify` stopped at it.
- **Cause.** A peer's file was dropped whole if its rows failed, though its summary was sound. And a nominee waited for every epoch, even one that nobody had.
- **Fix.** Such a file's summary is kept, once every other member has been heard and none has the rows. An epoch from before a restart of which every member lacks even the summary is *lost*: validators warn, wait for it no longer, and ask again every 20 s. `verify` still fails at a lost epoch, since the chain cannot be proved without it.
- **Tests.** `a_restart_keeps_the_summary_of_an_epoch_whose_rows_are_damaged_and_waits_for_no_lost_file`, `damaged_rows_are_not_given_up_while_a_member_is_unheard`, `verify_accepts_a_restart_whose_only_survivor_has_lost_an_epoch`.
- **Second fix.** [The ledger has every root](../epochs-by-root.md), so `verify` checks the epochs on both sides of a lost one. Summaries have a file of their own, so losing one takes two files. A damaged file stays in place, and a member that is away delays the verdict by a minute.
- **Tries at breaking it.** A tester found that the first fix caused a loss. It took damaged rows for pruned under the rules of [N145](bug-n145-pruned-before-a-restart.md), so when the survivor with the sound copy started 75 s late, the others had given the rows up for good, and they went with that survivor's disk. Now they wait for it, and that case, run again, lost no row. Another tester found [N173](bug-n173-relays-wait-for-a-lost-epoch.md).
  A later tester damaged or removed seven epochs across two survivors, one of them 70 s late, and no sound row was given up. But the wait for an absent member caused [N178](bug-n178-relay-behind-an-epoch-in-doubt.md).
