# branches 1: a restore waits for one witness of four

**Fixed.**

- **Found by** an outside test. It is a regression from the fix of [replays 2](bug-replays-2-3-dead-branch-again.md).
- **How it showed.** The witnesses went from 1, 2, 3, 4 to 1, 2, 5, 6 after the backups. Every validator was restored while 2 was down. All stayed `rolled_back`, though 1 had every block. The runbook then led to a declared loss, which undid a confirmed payment.
- **Cause.** `has_heard_holders` wants every old witness that the new list has kept. Newcomers have no copies so old, so it seemed that 2 alone could show whether 1's copies were a dead branch.
- **Fix.** Each block names its parent, so a witness that has a block vouches for its ancestors. After 5 s without agreement, a validator reads the lone witness's copies ahead without executing them, and asks the others for the last of those. Once more witnesses than may be faulty have given it, all before it are taken. A dead branch leads to no such block. The runbook also says to start every witness first.
- **Tests.** `a_restore_heals_though_one_of_two_witnesses_kept_from_the_backups_list_is_down`. `blocks_that_one_restore_has_dropped_do_not_come_back_with_later_ones_that_newer_witnesses_have` guards the other side, and passes without the fix too.
- **Cost.** Those copies are sent twice, and each block takes 80 bytes of memory meanwhile. No message has changed.
- **Rejected, and wrong guesses.** We recorded the wait as a cost, and did not read what the runbook tells an operator who meets it. We also held that a lone witness's true blocks look just like its dropped ones, which is so only one run at a time. Believing any long branch was rejected, since validators that are reappointing make blocks for as long as that takes.
