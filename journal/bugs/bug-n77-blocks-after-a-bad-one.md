# N77: One flipped bit erases every later block, and a restart then loses confirmed transfers

**Fixed.**

- **Found by** a tester of the operator's tools.
- **How it showed.** Of two survivors, one lagged and the other had a flipped bit in block 6. Every block was whole on one of them. They exported equal digests at height 57 of about 150, and two thirds of the transfers were gone. `export` alone cut the file from 25 kB to 5 kB.
- **Cause.** Commonware takes a recent file's first bad record for a write that was cut off, and erases the rest as it opens it. A log that was set aside was never read again. `export` opened the only copy for writing.
- **Fix.** `consensus/salvage.rs` copies the newest files aside, reads all records by their checksums, and puts back what the log lacks, from `engine/damaged` too. After a bad record, a block counts only if a finalization or a final block names it, since a leader can hide a forged one in its own. A fresh log finds its floor on its own disk. `export` only reads the log.
- **Tests.** `one_bad_block_does_not_cost_*`, `a_bad_index_does_not_cost_*`, `a_log_that_is_set_aside_still_gives_*`, `a_block_that_a_leader_hid_in_its_own_*`. The tester's case now loses nothing, with the bit in a block, in the index or in a finalization.
- **Cost.** Each start copies up to four files, and reads the blocks once more. A block that is whole on no disk still ends the export, with a warning.
- **Tries at breaking it.** A tester found [N96](bug-n96-batches-after-a-bad-length.md). Of 124 other single faults in one survivor's files, 120 gave the true export; 4 destroyed the only copy, and the digests differed. Fourteen rounds of killing and damaging all four under load lost nothing.
