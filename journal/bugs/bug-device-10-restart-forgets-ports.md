# device 10: A restarted exit forgets which UDP ports are in quarantine (also ports 3, 4, 5)

**Fixed** by a third design, which replaces both fixes below: [an exit's UDP ports across restarts](../udp-ports-across-restarts.md).
`an_exit_that_has_lost_its_disk_gives_nobody_a_port_that_another_user_just_had` now tests its refusal.

- **Found by** an outside test's reading. Another later showed it on the programs.
- **How it showed.** A server still streams to a flow of the last run. A new flow to that server draws the same port, 1 time in 28,000 for each such stream, and gets its datagrams.
- **Cause.** The quarantine that fixed record 1 is only in memory.
- **Fix.** Before a flow sends, its port and 6 bits of a checksum of its destination are added to a file. For 2 minutes, a run avoids those of earlier runs.
- **Tests.** `a_restarted_exit_gives_nobody_a_port_that_another_user_just_had`, whose two runs now share a folder; `quick_restarts_after_a_long_run_serve_everyone_and_share_no_port`; `a_run_inherits_open_and_recent_mappings_and_no_old_one`.
- **Cost.** An unsynced write of 3 bytes for each flow, and a rewrite every 30 s. Runs that use over 20,000 ports for one destination within 2 minutes leave the next few to choose from. This fix (842a0452) also gave up a protection of the first: an exit that came back with an empty disk kept off the ports that a long run had given out after its first 2 minutes. The test of that, `an_exit_that_comes_back_with_an_empty_disk_avoids_the_ports_of_a_long_run`, gave way to the expected failure below.
- **Rejected, and wrong guesses.** The first fix kept a quarter of the ports for a run's first 2 minutes, to spare that write. An outside test broke it three ways: 3,500 ports shut newcomers out (ports 3), a user's own ports came round after 1,000 flows (4), and a few quick restarts left none (5). All three cases hold with the file. Saving whole destinations would leave users' sites on the disk. Refusing UDP after each start stops DNS and calls.
- **A second fix, for a run with no file or a short one.** For its first 2 minutes, a run prefers ports from 61,000 up, which Linux by default gave neither to c20f3a7e nor to any run after its own first 2 minutes. Unlike the first fix it is only a preference: after 32 draws the system chooses, so nobody is shut out. `an_exit_that_comes_back_with_an_empty_disk_avoids_the_ports_of_a_long_run` is back. In those minutes a port has 12 random bits, where it had 15. So if a run of under 2 minutes loses its file, a clash is 6 times likelier than before: an outside test saw 6 in 200. The fix stays, since it ends them after every longer run.
- **What those two left.** After a lost disk, a power cut or the upgrade, within 2 minutes: flows that the last run opened in its own first 2 minutes, a destination with over 4,000 new flows, and systems that choose such high ports themselves, as macOS and Windows do. We wrote that an empty disk looks like a new exit's. The ledger tells them apart.
- **Two exits at one address.** Each kept its own quarantine, so one could give out the port that the other's user had just left, and so could a new key. They now [share a table](../udp-ports-across-restarts.md#several-exits-on-one-machine). Test: `two_exits_at_one_address_give_nobody_a_port_that_the_others_user_just_had`.
