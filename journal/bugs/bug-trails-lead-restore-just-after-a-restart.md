# trails lead: a restore just after a restart does not heal

**Open.**

- **Found by** an outside test, on busy cores.
- **How it showed.** All four validators were restored from whole backups a few seconds after a restart of the network. They stayed `rolled_back`, at height 0 of 1.
- **Cause.** Not traced. The one witness whose log was read had cosigned nothing on the new log, so probably nobody had a copy of its first block.
- **Tests.** None.
