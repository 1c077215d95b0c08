# clients 4: `tollgate-client` misreads `--json` before a command

**Open.**

- **Found by** an outside test.
- **How it showed.** `tollgate-client --json wallet balance` was refused, though `tollgate` accepts it. It showed in 2 runs of 2, and the control held.
- **Fix.** None has been tried, and it has no test yet.
