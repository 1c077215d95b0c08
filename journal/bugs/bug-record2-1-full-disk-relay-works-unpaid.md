# record2 1: A relay with a full disk works on, and loses those receipts

- **Found by** an outside test.
- **How it showed.** A relay's disk filled while it was cut off from the validators. Of 31 MB that were signed for, 20 MB were never saved.
- **Cause.** The writer ended at its first failure. The relay then made an ordinary stop, and carried streams for all of `drain_seconds` with their receipts only in memory. Each restart did the same.
- **Fix.** The first failure takes every session's room away at once. Sessions stay for a second or two, to bring the receipts for what was carried. The relay deletes `reserve`, a file of 1 MiB that only takes up room, and goes on trying to write its log, before anything else. A start that cannot make that file carries nothing, claims what it has, and exits.
- **Not chosen.** Hanging up at once would lose the receipts that are on their way. Staying up until the disk has room would break the promise that a node exits with status 1. With no reserve, each restart would give away a credit window before its first write failed.
- **Cost.** 1 MiB of disk. Streams and unfinished uploads are cut with no drain. Another program can take the freed room first, and the last receipts then depend on the ledger or on [the wallets](../handing-in.md).
- **Tests.** `a_relay_that_cannot_write_carries_nothing_more_and_keeps_its_receipts_once_it_has_room`, `a_relay_that_starts_on_a_full_disk_serves_nobody_and_claims_what_it_has`.
