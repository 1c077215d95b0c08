# A dismissed witness brings old disks up to its release, and vouches for them

**Fixed.**

- **Found by** `dismissed_witnesses_do_not_vouch_for_disks_from_before_their_dismissal`, which failed once a witness kept 8 requests waiting instead of 4. That changed only the schedule.
- **How it showed.** Three validators were restored from before a change of witnesses, with the old list in their files, while the new witnesses and the fourth validator were down. They voted, though the log had gone further.
- **Cause.** A [release](bug-operator-9-dismissed-witnesses.md) holds old disks back only because the witness lacks the blocks just before it. But one that comes before the new list has cosigned [carries every copy](bug-seven-1-reverted-list.md), and no second release followed.
- **Fix.** For 256 blocks after its dismissal, a witness is released again whenever the log is cosigned beyond its head.
- **Tests.** `witnesses_released_before_their_successors_cosigned_vouch_for_no_old_disk`, which fails without the fix.
- **Left.** A witness that is turned off between the two releases still has no gap.
