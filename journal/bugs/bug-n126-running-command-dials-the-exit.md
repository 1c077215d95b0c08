# N126: A wallet command that is already running dials the client's exit, and the client goes on using it

**Fixed.**

- **Found by** a tester of the fix for [N108](bug-n108-dial-beside-a-running-client.md).
- **How it showed.** A long `wallet send-list` ran beside a two-hop client. A relay turned its exit on and became hers. The command's connection was reset, and it dialled that relay. In the next 12 s, 38 of her requests left by it.
- **Cause.** A command chose relays by the table that it had loaded at its start. The client read the log of dials only before it connected to an exit, so never for one that it had.
- **Fix.** A command that spares exits reads the client's saved table again whenever it chooses relays to dial. A two-hop client reads the log every second, and plans again if it has news.
  That left a second in which requests could leave by an exit that a command had just dialled. So the client now raises a flag for an exit before it reads the log and connects, and every dial looks for one before and after it is logged. One of the two always sees the other, and the dial is not made. If it cannot raise the flag in its data folder, it does not connect.
- **Tests.** `a_running_command_does_not_dial_a_relay_that_has_since_become_the_exit`, `a_command_that_knows_nothing_of_a_running_client_*`, `an_exit_is_not_dialled_even_as_a_rendezvous_*` and `a_relay_that_becomes_an_exit_while_its_dial_is_being_logged_*`. `no_exit_is_used_without_a_flag_in_the_folder`. `a_client_leaves_an_exit_that_a_command_dials` now removes the flags first. In the tester's case the exit was not dialled under the first fix, in both runs whose set-up held.
- **Cost.** A two-hop client reads two small files a second, and makes two for each session with an exit, in `data/dialled.exits` and `wallet.dialled.exits`. A command or second client whose only way in is that exit fails while it is in use.
  While its data folder takes no new file, a two-hop client begins no session with an exit. As with the log itself, processes with different data folders share only what can be written beside the key.
- **Tries at breaking it.** A tester's commands did not dial the exit, in 4 runs. Another found that a linked key did: [N165](bug-n165-dial-log-and-a-linked-key.md).
  A later tester ran 154 commands beside a two-hop client under changing blocks, and the kernel saw no dial of an exit in use.
