# W8: With two hops, wallet commands show the user's address to her exits

**Fixed.**

- **How it showed.** Beside a client started with `--hops two`, 6 of 12 runs of `wallet balance` connected straight to its exit.
- **Cause.** The flag was not saved, and without it no dial was spared or logged. The same hole let relays that were dialled before two hops were first chosen become exits.
- **Fix.** Every dial of the client and of its commands goes through `data/dialled`, with any number of hops. That file also says whether the client last ran with two, and commands then spare its exits. Writers take a lock, and merge each other's changes. A damaged file is taken to say two.
- **Tests.** `a_wallet_command_never_dials_the_exit_*`, `a_relay_that_a_command_dialled_before_*`, `a_client_and_a_command_keep_each_others_dials`. The outside check `two_hops_and_wallet_commands` passes.
- **Cost.** One sync before each relay's first dial, and every client's disk now lists the ids of the relays that it dialled. `dialled` has format 2. A command fails if only exits can be reached. Without two hops, a dial is not logged before the data folder exists.
- **Tries at breaking it.** Read only: every command finds the ledger by `Access::find`, and every dial of it is logged. A running client learns of a command's dials only when it next writes the log itself, which matters if the command took an exit for a relay that is none. The unit tests of the log changed only with its interface.
