# P10: A statement reports losses and receipts that never were

**Fixed.**

- **How it showed.** After an old disk, 5 MB that had been paid showed as claimed too late. After a lost disk in a partition, "Signed for" was up to 77 MB too high.
- **Cause.** Every refusal was written off, also for a channel that the ledger had only forgotten. A total that the relay had forgotten counted as all new.
- **Fix.** Receipts from the disk, and totals that clients show on channels in doubt, stay out of the sums until the ledger answers. They and receipts of forgotten channels are shown as "Unknown whether saved".
- **Tests.** `receipts_on_an_old_disk_that_were_paid_long_ago_are_not_shown_as_lost`, `a_total_that_a_wiped_relay_had_forgotten_is_not_shown_as_newly_signed`.
- **Cost.** The statement has a new figure, `unknown_bytes`. A real loss after the claim window is shown as unknown too, since the ledger no longer says.
- **Tries at breaking it.** Only read: the doubtful part never exceeds what is waiting, so no sum can underflow. The outside check did find a sibling, [N31](bug-n31-receipt-shown-twice.md).
