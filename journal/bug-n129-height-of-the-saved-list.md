# N129: Old data forks the ledger though the list of validators beside it was never restored

**Partly fixed.** If over a third of the validators come back at new addresses with old or empty disks, and correct their network files, they forget the later members' addresses, and the ledger can stay halted until one that is up is added to those files.

- **Found by** a tester of the second fix for [N81](bug-n81-founders-begin-a-second-log.md).
- **How it showed.** Three of four validators got old `data` back and kept their lists, while the fourth was paused. They forked, and a balance of 96 GB was given as 0. So did three of seven who had corrected their own addresses in the network file, with nobody paused.
- **Cause.** The list was saved only when its addresses changed, so at height 952 it still said 0. And an edit of the network file threw its height away with its addresses.
- **Fix.** It is saved whenever its height rises. It names its genesis, and the height holds under that genesis whatever the addresses are.
- **What is left.** An edit still drops the list's addresses, so that an operator can overrule them, and the later members know only the old ones. Keeping those that the file does not name was not tried.
- **Tests.** `the_saved_height_follows_the_log_though_the_members_stay_the_same`, and two more assertions in `a_newer_list_replaces_the_files_until_the_operator_edits_the_file`. The tester's first case now gives the right balance; the second was not run again.
  Expected to fail: `founders_with_old_disks_that_move_still_find_the_members_of_their_list`.
- **Cost.** Every node writes that small file up to twice an epoch. The height can be a term and an epoch behind the log, so a copy of `data` that is newer than that is not caught.
- **Tries at breaking it.** A tester put the network file in a read-only folder, and found [N136](bug-n136-list-in-the-data-folder.md).
  A tester ran the first case again, with paused and late variants and nine kills under load, and nothing was lost. The second case no longer forks, but was still halted after 85 s unless the later members' addresses were added. A read-only folder broke the fix: [N136](bug-n136-list-in-the-data-folder.md).
