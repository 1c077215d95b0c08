# runbook 5: deleting replaced witnesses' keys leaves earlier backups with no way to heal

**Fixed.** But 16 strangers, or a run of blocks over 8 MiB, still need operators.

- **Found by** an outside test.
- **How it showed.** All witnesses were replaced, and their keys deleted, as the manual said. Validators that were restored from before that stayed `rolled_back`, even beside the old witnesses' `data` under new keys.
- **Cause.** Copies were taken only from keys that some list names.
- **Fix.** That of [seven 2](bug-seven-2-middle-list.md), with the addition that the manual says to keep the `data`.
- **Tests.** Seven 2's, whose witnesses are strangers to the validators in the same way.
- **Cost.** Such a heal takes about a second for every 16 blocks.
