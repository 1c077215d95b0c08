# N108: A running two-hop client exits through a relay that a wallet command dialled beside it

**Fixed.**

- **Found by** a tester of the fix for [P8](bug-p8-forgotten-dials.md).
- **How it showed.** `wallet balance` dialled a relay that was no exit, whose operator then turned the exit on. In 23 runs of 23 the client opened a channel there, and in 9 its requests left by that relay.
- **Cause.** The client read the log of dials again only when it had something of its own to write.
- **Fix.** With two hops, it reads both copies before it connects to a relay through a first hop. The plan that follows closes that session before it is paid or used.
- **Tests.** `a_relay_that_a_command_dialled_beside_a_running_client_is_not_its_exit`, and the tester's case.
- **Cost.** Two small files are read for each attempt at an exit.
- **Tries at breaking it.** A tester broke it with a command that was already running when the relay became her exit: [N126](bug-n126-running-command-dials-the-exit.md).
