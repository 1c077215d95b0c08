# device 10: A restarted exit forgets which UDP ports are in quarantine

**Open.**

- **Found by** an outside test's reading. It has not been shown on the programs.
- **How it would show.** A server still streams to a flow of the last run. A new flow to that server draws the same port, 1 time in 28,000 for each such stream, and gets its datagrams.
- **Cause.** The quarantine that fixed record 1 is only in memory.
- **Considered.** Saving it puts destinations on disk. Refusing UDP for 2 minutes after each start stops DNS and calls. Keeping a part of the ports for the next run brings back [device 4](bug-device-4-quarantine-shuts-users-out.md) for those 2 minutes, unless the shares shrink to fit. That is left to try.
- **Tests.** Expected to fail: `a_restarted_exit_gives_nobody_a_port_that_another_user_just_had`.
