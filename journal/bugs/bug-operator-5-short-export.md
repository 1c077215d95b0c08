# operator 5: One flipped bit gives a short export with status 0

**Fixed.**

- **Found by** an outside test.
- **How it showed.** One bit flipped in a batch after the newest snapshot. A disk with final blocks up to 20 exported block 13, and a restart from it lacked a confirmed 5 GB.
- **Cause.** The replay took a missing batch or block for one that had never arrived, and so for one that this validator had never signed for. Damage looks the same.
- **Fix.** The export returns what it lacks (`Shortfall`), and the command refuses unless the loss is declared. It counts a final block without its batches, a gap, a block of another branch, a newest finalization without its block, and a snapshot with no blocks beside it.
- **Options that were dropped.** Refusing only when `batches/` has unreadable bytes misses a deleted file. A note of the last executed height would tell damage from lateness exactly, at the price of a write for each block, and older disks have none. A final block is a reason to stop either way, since the other validators may have certified it.
- **Test.** `a_disk_with_a_damaged_block_or_batch_is_exported_only_with_a_declared_loss`.
- **Cost.** A validator that was killed between a block's finalization and the arrival of its batches is refused too, until it has run beside another survivor, as the runbook asks anyway.
- **What it cannot see.** Blocks and finalizations that were both cut back to the same place look like an older disk. The count of survivors covers that: [known 4](bug-known-4-lone-survivor.md).
