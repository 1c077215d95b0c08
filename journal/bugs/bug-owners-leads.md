# owners leads 1, 2, 5 and 6: what commands say after a loss

**Partly fixed.** All were found by an outside test.

| Lead | What happens | Now |
| --- | --- | --- |
| 1 | After a declared loss, `wallet history` lists undone channels as spent, unmarked | Open, with no test. No fix was tried. |
| 2 | A sponsor's undone links stay `empty` | The runbook tells her to repeat the command. |
| 5 | Pay that waits in a sponsored bond is called earned, and `wallet collect` is advised, which cannot free it | Open, with no test. No fix was tried. |
| 6 | Bytes of undone channels are called "In flight or cancelled" | It no longer shows since [owners 2](bug-owners-2-statement-after-a-loss.md). In one run, three relays each called 12 to 17 MB "Lost by the ledger", and under 1 kB in flight. |
