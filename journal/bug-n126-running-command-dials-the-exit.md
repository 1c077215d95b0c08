# N126: A wallet command that is already running dials the client's exit, and the client goes on using it

**Fixed.**

- **Found by** a tester of the fix for [N108](bug-n108-dial-beside-a-running-client.md).
- **How it showed.** A long `wallet send-list` ran beside a two-hop client. A relay turned its exit on and became hers. The command's connection was reset, and it dialled that relay. In the next 12 s, 38 of her requests left by it.
- **Cause.** A command chose relays by the table that it had loaded at its start. The client read the log of dials only before it connected to an exit, so never for one that it had.
- **Fix.** A command that spares exits reads the client's saved table again whenever it chooses relays to dial. A two-hop client reads the log every second, and plans again if it has news.
- **Tests.** `a_running_command_does_not_dial_a_relay_that_has_since_become_the_exit` and `a_client_leaves_an_exit_that_a_command_dials`. Both fail without the fix. In the tester's case the exit was not dialled, in both runs whose set-up held.
- **Cost.** A two-hop client reads two small files a second. A command can still dial the exit if it chose just before the client saved its table, has another data folder, or began before two hops were chosen. Requests may then leave by that exit for the second until the client looks.
- **Tries at breaking it.** None yet.
