# runbook 5: deleting replaced witnesses' keys leaves earlier backups with no way to heal

**Fixed,** at first as below. [An export](../recovery.md) has since replaced the guests, and trails 2 is fixed too.

- **Found by** an outside test.
- **How it showed.** All witnesses were replaced, and their keys deleted, as the manual said. Validators that were restored from before that stayed `rolled_back`, even beside the old witnesses' `data` under new keys.
- **Cause.** Copies were taken only from keys that some list names.
- **Fix.** That of [seven 2](bug-seven-2-middle-list.md), with the addition that the manual says to keep the keys and the `data` for as long as such backups.
- **Tests.** Seven 2's, whose witnesses are strangers to the validators in the same way.
- **Cost.** Such a heal takes about a second for every 16 blocks.

An outside test of the fix found two more cases. Both failed before it too.

- **trails 1.** The replay of the log before a restart took no guests. That is [fixed](bug-trails-1-unlisted-witnesses-and-a-restart.md).
- **trails 2** is open. Replaced witnesses are not waited for. If one that holds a dropped branch comes 5 s before the others, or those are guests, validators execute that branch and stay `rolled_back`. The controls, with the old keys or with all started together, healed. Expected to fail: `blocks_that_one_restore_has_dropped_do_not_come_back_once_every_witness_is_replaced`.
  - **Tried.** `has_heard_holders` counted a later list only if that had kept a witness. The expected failure then passed. But by our reading guests would never be believed once the old keys are deleted, which is this entry's own bug. It was not kept. A 10-minute wait for a lone replaced witness was weighed too. Operators replace witnesses because most are gone, so it would delay the common restore to spare a rare one, which gives no wrong answer.
  - **A changed test.** That attempt showed that no fix could have passed the expected failure. Its set-up emptied the new witnesses' journals, which had the only copies of the blocks after their appointment. It now does so only if an old witness is kept. It still fails, and passes with the attempt.
