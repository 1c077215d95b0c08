# owners leads 1, 2, 5 and 6: what commands say after a loss

**Fixed.** All were found by an outside test.

| Lead | What happens | Now |
| --- | --- | --- |
| 1 | After a declared loss, `wallet history` lists undone channels as spent, unmarked | They are marked as lost: `the_history_marks_the_channels_that_a_restart_has_undone`. Deleting them was rejected, since the record keeps their tickets from being used again. A wallet knows only a channel's epoch, so one from the restart's own epoch is marked only if it was still open, and the wallet sees the restart soon. c20f3a7e takes a record with such a mark for damaged, and rebuilds it. |
| 2 | A sponsor's undone links stay `empty` | The runbook tells her to repeat the command. |
| 5 | Pay that waits in a sponsored bond is called earned, and `wallet collect` is advised, which cannot free it | The refusal now points to `wallet balance`, which lists that pay and why it waits. It is earned, so `relay status` is unchanged. Only words changed, and there is no test. |
| 6 | Bytes of undone channels are called "In flight or cancelled" | It no longer shows since [owners 2](bug-owners-2-statement-after-a-loss.md). In one run, three relays each called 12 to 17 MB "Lost by the ledger", and under 1 kB in flight. |
