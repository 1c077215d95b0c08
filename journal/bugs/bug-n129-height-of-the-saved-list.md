# N129: Old data forks the ledger though the list of validators beside it was never restored

**Fixed.**

- **Found by** a tester of the second fix for [N81](bug-n81-founders-begin-a-second-log.md).
- **How it showed.** Three of four validators got old `data` back and kept their lists, while the fourth was paused. They forked, and a balance of 96 GB was given as 0. So did three of seven who had corrected their own addresses in the network file, with nobody paused.
- **Cause.** The list was saved only when its addresses changed, so at height 952 it still said 0. And an edit of the network file threw its height away with its addresses.
- **Fix.** It is saved whenever its height rises. It names its genesis, and the height holds under that genesis whatever the addresses are.
  An edit still dropped the list's addresses, so validators that had moved waited for a height that only members whom they no longer knew could give them. A validator now keeps the members that the file does not name. Other nodes drop them, as before.
- **Tests.** `the_saved_height_follows_the_log_though_the_members_stay_the_same`, and two more assertions in `a_newer_list_replaces_the_files_until_the_operator_edits_the_file`. The tester's first case now gives the right balance; the second was not run again.
  For the addresses: `founders_with_old_disks_that_move_still_find_the_members_of_their_list`, which was expected to fail, and `an_edit_sets_aside_only_the_members_that_it_does_not_name_and_none_of_another_genesis`.
  With real programs, the four founders of seven moved with old disks, and were started twice before the rest. All were well 16 s later, with the right balance. Without the fix they were still halted after 85 s.
- **Cost.** Every node writes that small file up to twice an epoch. The height can be a term and an epoch behind the log, so a copy of `data` that is newer than that is not caught. To make a validator forget a member at once, delete the list.
- **Tries at breaking it.** A tester put the network file in a read-only folder, and found [N136](bug-n136-list-in-the-data-folder.md).
  A tester ran the first case again, with paused and late variants and nine kills under load, and nothing was lost. The second case no longer forks, but was still halted after 85 s unless the later members' addresses were added. A read-only folder broke the fix: [N136](bug-n136-list-in-the-data-folder.md).
  With three of seven moved and a fourth dead, the log still waits for the dead one, as the amnesia guard has it for more than `f` lost disks. Nobody else has tried the fix for the addresses yet.
  After the last fix, a tester let a fifth join, moved the founders, one with old data, and swapped two addresses. Balances were right, and `verify` passed.
