# stops 1: `wallet collect` keeps a client from starting

**Fixed.**

- **Found by** an outside test.
- **How it showed.** While `collect` waited up to an epoch for change, a client exited with "another Tollgate process is using this folder".
- **Cause.** `collect` owned the key as a client does, and so refused to step down. That had lasted seconds until the fix of wallet 17 added the wait.
- **Fix.** It owns the key as any command does. When a client starts, it saves, steps down, and fails with the advice to run it again. Its sessions also keep to `source` now, and use no UDP.
- **Tests.** `a_client_starts_while_a_command_is_still_collecting`.
- **Cost.** None.
- **Rejected, and wrong guesses.** Not waiting would bring wallet 17 back. Carrying on as a caller could race the starting client for the lock, and that client wants its notes anyway.
