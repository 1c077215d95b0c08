# clients 2: In a halt, clients call a mirror though no relay is blocked

**Open.**

- **Found by** an outside test.
- **How it showed.** `wallet balance` and joining clients connected to the mirror, with no disguise, while the ledger was halted. It showed in 2 runs of 2, and the control held.
- **Fix.** None has been tried, and it has no test yet.
