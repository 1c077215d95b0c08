# tools 4: witnesses fill a disk of 4 GB, and halt the ledger

**Fixed.**

- **Found by** a review of the code, and then an outside test. All four exited at the same block, and again at each start.
- **Cause.** Nothing was pruned below 4 GB, however little was free. Free space was looked at only when a file was finished.
- **Fix.** Copies always leave 128 MiB free. That is checked before every write, counting that write, and at a start. See [what a witness keeps](../witness-retention.md).
- **Tests.** `it_does_not_fill_a_disk_of_4_gb`.
- **Cost.** One `statvfs` for each write.
