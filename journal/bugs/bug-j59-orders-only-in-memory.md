# J59: other exchanges forget a buyer's order when they restart, or in a flood

**Fixed.**

- **Found by.** An outside reading of this journal.
- **How it showed.** If she loses her folder and her own exchange is gone, nobody knows the terms that refund her vault.
- **Cause.** Orders were kept only in memory, in a table of fixed size.
- **Fix.** Every order is saved, and none is dropped until its vault has been seen empty 4 weeks after its deadline. Beyond 16,384 unpaid orders, those whose next looks are furthest off are paged out to disk, 256 to a file. A page comes back when one of its orders is due and nothing else is.
- **Tests.** `on_anvil_an_exchange_that_restarts_still_refunds_an_order_that_nobody_else_remembers`, `orders_that_are_paid_after_a_flood_and_never_posted_again_are_refunded`, `orders_that_a_flood_has_moved_to_disk_are_refunded_across_restarts`.
- **Cost.** A flood now takes disk: about 280 bytes for each letter, which costs its writer 60 ms of work, or 400 MB for a core's day, [up to a limit](bug-orders-1-flood-fills-the-disk.md). A refund waits until the looks have caught up, at 2 a second.
- **What failed, and wrong guesses.** The first fix dropped a random unpaid order, but until it is paid nothing tells hers from a flood's. To stop trading when the table is full would be safe too, but 16 minutes of one core would then close every exchange for 9 hours.
- **What is left.** An exchange can keep only what it has read. A mailbox holds 512 letters, so a flood of over 250 a second can push a letter out unread. Her wallet posts it again every minute.
