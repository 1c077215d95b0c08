# N136: With a read-only network file, old data still forks the ledger

**Fixed.**

- **Found by** a tester of the fix for [N129](bug-n129-height-of-the-saved-list.md).
- **How it showed.** Three of four validators, whose network files were in read-only folders, got old `data` back while the fourth was paused. They forked, and a balance of 96 GB was given as 0.
- **Cause.** A node that may not write beside its network file saved the list in `data`. So the height was rolled back with the folder that it guards.
- **Fix.** A validator saves it beside its key in that case. It writes the list at each start, and stops if it can do so in neither place.
- **Tests.** `members_that_cannot_write_beside_their_network_file_still_wait_after_losing_their_data`.
- **Cost.** A validator whose only writable folder is `data` no longer runs.
- **Tries at breaking it.** In the tester's case the three now wait, and give 96 GB once the fourth is back.
  With read-only network files, a tester's three old disks waited, and then gave the right balance.
  A later tester's three old disks waited with read-only network folders, and again once those were writable.
