# N116: A damaged epoch passes the export, and the restarted network waits for it

**Fixed.**

- **Found by** a tester of disks.
- **How it showed.** One bit flipped in the only file of an epoch. Both survivors exported with no warning, and with different digests. Restarted from the damaged one's export, all four validators were unhealthy and took no snapshot. No balance was lost.
- **Cause.** The export looked only at the epochs that it replayed, and a validator waits for every recent one.
- **Fix.** The export fails, and names the file, unless each recent epoch is sound on the disk or is in the handover. The operations page says which export to keep.
- **Tests.** `no_state_is_exported_without_a_recent_epoch_that_its_validators_would_wait_for`.
- **Cost.** An export reads up to 144 epochs. If no survivor has one of them, the founders must lower `recent_epochs`.
- **Tries at breaking it.** The tester's script again: the damaged survivor's export failed, and a restart from the other's was healthy in 6 s, with every acknowledged transfer.
