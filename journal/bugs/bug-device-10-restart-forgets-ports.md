# device 10: A restarted exit forgets which UDP ports are in quarantine

**Fixed.**

- **Found by** an outside test's reading. It has not been shown on the programs.
- **How it showed.** A server still streams to a flow of the last run. A new flow to that server draws the same port, 1 time in 28,000 for each such stream, and gets its datagrams.
- **Cause.** The quarantine that fixed record 1 is only in memory.
- **Fix.** A quarter of the ports, in 8 classes, serve only during a run's first 2 minutes. A run takes them one class at a time, up to 4, and writes each down before its first use. It takes none that a run had in the last 2 minutes. The shares of [device 4](bug-device-4-quarantine-shuts-users-out.md) shrink with the range.
- **Tests.** `a_restarted_exit_gives_nobody_a_port_that_another_user_just_had`, whose two runs now share a folder; `quick_restarts_after_a_long_run_serve_everyone_and_share_no_port`; `an_exit_that_comes_back_with_an_empty_disk_avoids_the_ports_of_a_long_run`. Device 4's test now also runs just after a start.
- **Cost.** On Linux an exit has 21,000 ports for UDP, where it had 28,000, and 880 to 3,500 in its first 2 minutes. A flow then takes up to 32 binds on average, and its port is easier to guess. UDP is refused for up to 2 minutes if the file cannot be written, or if all classes are in quarantine: after 8 runs in that time, or 2 busy ones.
- **Rejected, and wrong guesses.** Saving the quarantine puts destinations on disk, and a write in each flow. Refusing UDP after each start stops DNS and calls. Two halves in turn fail at the second quick restart. One fixed class for each run is either too small for a crowd, or used up by 4 restarts. Classes by the hour or by the user cannot be told apart by a run that has no file.
- **What is left.** A run that has also lost its file cannot know the classes. It still avoids every flow but those opened in its predecessor's first 2 minutes.
