# hangup 1: A lost terminal sends a covered machine's traffic directly

**Fixed.**

- **Found by** an outside test.
- **How it showed.** SIGHUP, as from a closed terminal or a dropped SSH session, removed the TUN's rules. Nobody was there to read that.
- **Cause.** The machine was opened whenever the client ended without an error, and SIGHUP had been made a clean stop so that it saves.
- **Fix.** The rule is turned round: the machine is opened only if SIGINT or SIGTERM has come, and SIGHUP has not. Any other end still drains and saves, leaves the machine offline, and exits with 1, so that a service is started again. A second SIGHUP no longer cuts the drain, since a terminal's end often sends two.
- **Tests.** `a_covered_machine_stays_offline_after_its_client_loses_its_terminal`. It also closes the client's output, which stops nothing. An error after the start already left the machine offline.
- **Options that were not taken.** Judging by the signal that ended the run fails when `sudo` or logind sends SIGTERM beside SIGHUP, since either may be seen first. Ignoring SIGHUP would leave a client that spends with no terminal to stop it from.
- **What remains.** A start that fails leaves the machine as it found it. A SIGTERM with no SIGHUP counts as a request, whoever sends it.
