# What a witness keeps

## The problem

A witness pruned by age and free space alone. Backups are off until an operator installs a timer. So by default a busy network could not outlive its validators' disks after 6 hours, even if the witnesses had terabytes free. And the floor of 4 GB [filled a disk](bugs/bug-tools-4-witnesses-fill-their-disks.md) of the documented size, at 0.23 GB a day.

## The rule

A file goes, oldest first, if there is no room. Otherwise it goes only if it is past `copy_hours`, beyond 4 GB, and covered. A block is covered once `f + 1` sitting validators say that they have a backup at or after it. A backup of the present log covers all earlier logs.

Only the chosen options were built. The verdicts on the others are reasoned.

| With a full disk | Verdict |
| --- | --- |
| Stop cosigning | Nothing confirmed could be lost. But a healthy network with no backups would halt: in 17 days on 4 GB if idle, and in half an hour at Driftway. |
| Drop the newest | The oldest serve only an older backup, and a gap spoils all that follows. |
| **Drop the oldest, and alert** | **Kept.** `a_witness_with_a_full_disk_still_has_every_block_that_no_backup_covers` is the expected failure. |

| Whose word | Verdict |
| --- | --- |
| Any one validator's | A liar could bring back the old rule. |
| A quorum's | Most validators would have to back up. |
| **`f + 1`** | **Kept.** One of them is honest. It never shortens `copy_hours`, so even `f + 1` liars leave the old guarantee. |

| How it is sent | Verdict |
| --- | --- |
| A new request | Old validators would refuse it, and it needs its own polling. |
| On the log | That needs a new protocol version. |
| **An item of each `Extension`'s copies, at a height that no block has** | **Kept.** The key to the copies travels so already. Older witnesses pass over it. It adds 52 bytes. |

## Cost

- Where at most a third of the validators back up, or they run an older release, a witness grows until 2 GB of its disk is free. The alert then fires, though one backup may exist. `max_copy_bytes` bounds it.
- A witness holds what it has heard in memory. After a start it keeps everything until it hears again, which comes with the next head.
- Windows gives no free space here. Keeping uncovered blocks would fill the disk, so there the hours still decide.
- A validator's word is its record of its last successful run. It cannot know that the backup's disk has died since, until `BackupStale` fires.
