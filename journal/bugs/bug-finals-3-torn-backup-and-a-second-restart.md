# finals 3: A backup torn across a restarted log's first snapshot loses an epoch after one more restart

**Fixed.**

- **Found by** an outside test of the fix of [mends 1](bug-mends-1-epoch-before-the-first-snapshot.md). It is older than that fix.
- **How it showed.** Every validator was copied while it ran, `epochs/` before a restarted log's first snapshot and the rest after it. The network was restarted again, and all were restored. One epoch answered 503 and 410, and `verify` called it lost. With `notes/` copied early too, all stayed `catching_up`. A backup of one instant heals.
- **Cause.** By reading, `Rebuild::open` steps back to an older snapshot, but not to the log's initial state, which it does not have for a log that a restart began.
- **Fix.** Each log's folder keeps a hard link to the handover that it began from. The replay of an ended log starts from [the newest snapshot that is whole](../torn-disks.md), or else from that. If the link is missing, as in an earlier release's folder, the validators halt as `incomplete` (run once, with the link deleted).
- **Test.** `backups_that_are_torn_across_a_restarted_logs_first_snapshot_lose_no_epoch_after_another_restart`.

## Leads from the same tests, none of which repeated

- A killed `redeem` got its credit, and its repeat said "spent gift". It may have reported success before the kill.
- In one check of the promises (seed 5701), a two-hop user was left with no exit that had not seen her address, on a network of four relays, and stayed offline. That is the known end of two hops' exits; we did not trace which step used up the last one.
