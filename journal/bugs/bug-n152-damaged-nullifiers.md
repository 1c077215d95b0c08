# N152: A damaged file of nullifiers passes the export, and the restarted ledger halts for good

**Fixed.** What it left as a limit, a file that nobody has, is [known 5](bug-known-5-lost-notes-file.md).

- **Found by** a tester of the operator's tools.
- **How it showed.** One validator was off for 1,500 blocks, two were lost, and one bit flipped in the fourth's `notes/0-8`. Its export succeeded. The new network stopped at its first lookup in that page, and a second export failed.
- **Cause.** The export read a file only if its replay or its merge needed it. A file had no redundancy but the copies on other validators.
- **Fix.** Every 63 pages have a parity page. A validator repairs a file from that before it asks peers, and checks the result against the certified digest. The export reads every file, repairs it, and fails on one that it cannot repair.
- **What is left.** A lost page cannot be taken for empty, or its notes could be spent again. To go on without it, the ledger would have to void every note up to its generation, and issue none until the next. With [purses](../purses.md), notes are spent only in their own era. So a past era's lost page delays only the reclaims that need it: `a_past_eras_file_that_every_validator_has_lost_delays_only_the_reclaims_that_need_it`.
  The running era's could be treated alike at a restart, which ends that era, if the export left its files unmerged. That was not built.
- **Tests.** `a_page_of_nullifiers_that_nobody_has_is_repaired_and_its_note_stays_spent`, `no_state_is_exported_without_a_file_of_nullifiers`, `any_one_page_of_each_chunk_is_repaired_and_two_are_not`. For the limit: `one_backup_of_a_file_of_nullifiers_that_every_survivor_has_lost_gives_the_same_export`.
- **Cost.** The files grow by 1.6%, and by 4 KiB at least. Files of nullifiers, snapshots and handovers have new formats. An export reads all of `notes/`, and one by a validator that is still backfilling fails until it has those files.
- **Tries at breaking it.** The tester's script again: the damaged validator repaired its file, the other caught up from it, both exported the same state, and the restarted network confirmed a transfer after its users came back.
  A tester's exports repaired a damaged page, parity page, index and a cut file, and refused damage to both a page and its parity. Four damaged validators repaired themselves.
  Another's nine kinds of repairable damage exported the same digest, and spent notes stayed spent after a restart on damaged files. Only files of one page were tried.
  A later tester lost each page of a file of three, its parity, and a page with the index. Each was repaired to the same digest, and double damage was refused.
  Files of 62, 63, 64, 126 and 127 pages, with the last page of every chunk damaged, are repaired as the export does it, to the same bytes: `files_that_end_around_a_chunks_edge_are_repaired_and_lose_no_nullifier`. No file of several chunks has been tried with real programs.
