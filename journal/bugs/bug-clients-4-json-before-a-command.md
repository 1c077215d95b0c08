# clients 4: `tollgate-client` misreads `--json` before a command

**Fixed.**

- **Found by** an outside test.
- **How it showed.** `tollgate-client --json wallet balance` was refused, though `tollgate` accepts it.
- **Cause.** After any flag, clap looks for no command.
- **Fix.** `--json` changes places with a command that follows it.
- **Tests.** `json_may_come_before_a_command_and_the_clients_own_flags_may_not`.
- **Cost.** None.
- **Rejected, and wrong guesses.** Allowing every flag there: `--dir` would then be ignored without a word.
