# N197: A validator whose newest epoch is damaged takes a fork's snapshot

**Fixed.**

- **Found by** a tester who read the fix for [N148](bug-n148-fork-adopted.md).
- **How it showed.** In a simulation, three of four validators forked, and the fourth started with damaged epoch files. It left the real log at height 178, and followed the fork to 756.
- **Cause.** It compared the peers' summary with its own file, and took their snapshot if it could not read that. A missing file made it compare an older epoch, and a damaged one could be replaced by the fork's first.
- **Fix.** It compares their summary with the root in its ledger, and reads no file.
- **Tests.** `the_one_member_with_the_real_log_keeps_it_though_its_epochs_are_damaged`. With real programs it stayed at height 66 beside a fork at 1,072, and logged the fork.
  Beside a fork at 563, which still had all of its blocks, it stopped at one that `does not follow`, as in [N174](bug-n174-forks-blocks-in-the-real-log.md).
- **Cost.** A validator that lacks its last epoch's file now needs a holder of the snapshot to show that epoch, as one that has the file did.
- **Tries at breaking it.** Nobody else has tried. The damaged files themselves could still be fetched from the fork: [N213](bug-n213-epochs-fetched-from-a-fork.md).
  A tester's member, over 1,100 blocks behind with its epochs' files damaged or gone, took the honest snapshot in 15 cases of 15. Beside a fork of a restarted network it kept its log, 4 times of 4.
