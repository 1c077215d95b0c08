# tools 6: a failed read passes for an empty or missing file

**Fixed.**

- **Found by** a review of the code, and then an outside test. Under EIO, `witness export-copies` reported 212 of 212 blocks and wrote half. Another test saw it report "the last 1 blocks" for a replaced witness that had 4,300.
- **Cause.** The witness's reader turned errors into empty files. The count came from the files' names, back to the first gap. A validator's `Disk` turned every error into `None` or an empty listing.
- **Fix.** The command fails on an unreadable file, deletes its draft, and counts the blocks that it wrote and those missing among them. A validator tries a read three times, and waits out a shortage of files. After that, certified data counts as damaged, and its own records and listings stop the process. Siblings: an unreadable file of batches was deleted at the next pruning; a failed `stat` had a witness truncate its older file, and a restore replace `validator.toml`.
- **Tests.** `a_file_that_cannot_be_read_fails_the_export_and_ends_nothing`, `a_witness_that_was_released_at_a_later_block_counts_the_blocks_before_the_gap`, `neither_a_failed_read_nor_a_shortage_of_files_passes_for_a_missing_file`.
- **Not chosen.** Stopping on every failed read would take a validator down for one bad sector in a file that its peers have. A `Result` at each caller would have repeated the same two decisions in about 30 places.
- **Cost.** A validator with an unreadable record does not start. Before, it forgot its pledges or its abstention.
