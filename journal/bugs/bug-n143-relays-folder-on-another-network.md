# N143: A relay runs on the data folder of another network

**Fixed.**

- **Found by** a tester of the operator's tools.
- **How it showed.** After a trial on a devnet, a relay was given the real network's file and kept its `data`. It stayed in the trial's epoch, claimed none of 70 MB, was barred, and showed the trial's score and pay.
- **Cause.** Its files named neither the network nor the relay, and their checkpoint was believed.
- **Fix.** Each of the three files names both. A relay refuses to start on another's, says so, and leaves them as they are, since they may hold receipts. A network keeps its id through a restart.
- **Tests.** `the_folder_of_another_network_or_key_is_refused_and_still_serves_its_own`.
- **Cost.** The format of a relay's files changed.
- **Tries at breaking it.** The tester's case, run again by its fixer.
  A tester's foreign folders and single files were refused and left unchanged. Relays kept their folders through two restarts of the network.
