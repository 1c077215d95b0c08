# runbook 5: deleting replaced witnesses' keys leaves earlier backups with no way to heal

**Fixed.** But 16 strangers, or a run of blocks over 8 MiB, still need operators.

- **Found by** an outside test.
- **How it showed.** All witnesses were replaced, and their keys deleted, as the manual said. Validators that were restored from before that stayed `rolled_back`, even beside the old witnesses' `data` under new keys.
- **Cause.** Copies were taken only from keys that some list names.
- **Fix.** That of [seven 2](bug-seven-2-middle-list.md), with the addition that the manual says to keep the keys and the `data` for as long as such backups.
- **Tests.** Seven 2's, whose witnesses are strangers to the validators in the same way.
- **Cost.** Such a heal takes about a second for every 16 blocks.

An outside test of the fix found two cases that stay open. Both failed before it too, and no fix was tried.

- **trails 1.** The replay of the log before a restart takes no guests. So it gets nothing from witnesses with new keys, or from a list in between, and validators stay `fetching_epochs`. Expected to fail: `witnesses_that_no_list_names_give_back_the_log_before_a_restart`.
- **trails 2.** Replaced witnesses are not waited for. If one that holds a dropped branch comes 5 s before the others, or those are guests, validators execute that branch and stay `rolled_back`. The controls, with the old keys or with all started together, healed. Expected to fail: `blocks_that_one_restore_has_dropped_do_not_come_back_once_every_witness_is_replaced`.
