# N148: The one validator with the real log takes a longer fork's snapshot

**Fixed.** [Witnesses](../cosigned-heads.md) prevent the fork. Where there are none, a validator that has met a fork no longer shows its peers their votes from later terms, so they take up the real log once they are emptied. A tester found that they still wait if relays or probers have followed the fork, since those show its head. That fork has certified payments of its own, so dropping it is [a declared loss](../../docs/recovery.md#after-a-restore).

- **Found by** a tester of the fix for [N129](bug-n129-height-of-the-saved-list.md).
- **How it showed.** Three of four validators forked, as in what is left of [N81](bug-n81-founders-begin-a-second-log.md), and ran 400 blocks past the fourth. It then followed them, and gave 96 GB as 0. Emptying the three brought the fork back from it.
- **Cause.** Any certified snapshot at a greater height was taken for a later state of the same log.
- **Fix.** A validator first asks those who offer the snapshot for the certificate of its own newest epoch. If that differs, it logs an error, keeps its disk, and stays behind.
- **Tests.** `the_one_member_with_the_real_log_keeps_it_when_a_fork_overtakes_it`, in which the three are then emptied, and fetch the real log. In `the_real_log_goes_on_once_the_members_that_forked_are_emptied` they then add to it.
- **Cost.** One more round trip before a snapshot, and none is taken until a peer that has it can show that epoch. A fork that began after that epoch's end is not told by this, and belongs to what is left of N81.
- **Tries at breaking it.** In that test the real log did not go on by itself: the fourth showed the three their votes on the fork, of later terms, and they waited. It then takes a restart of the network from the real log.
  A tester's fork 900 blocks ahead was refused, and a restart from the real log was right. A nearer fork led to [N174](bug-n174-forks-blocks-in-the-real-log.md). And one damaged epoch at the only holder of a snapshot kept three old disks waiting; a validator now checks the summary that it serves, at one pairing each, and repairs it (`old_disks_take_the_snapshot_of_a_member_whose_older_epochs_have_been_damaged`). The tester's case then recovered.
  A damaged epoch at the validator itself got past the check: [N197](bug-n197-fork-beside-a-damaged-epoch.md).
  A later tester started the real validator eight times beside a fork that was 1,400 blocks ahead. It kept its log, and exported the same digest. The restart then led to [N186](bug-n186-forked-epochs-after-a-restart.md).
- **A fork that relays have followed (J4).** Both logs then have certified payments, which may spend the same money, so no rule can keep both. The runbook's restart from the true disk had never been tried. It works: `a_restart_from_the_true_disk_ends_a_fork_that_the_relay_has_followed`. Since [known 2's second fix](bug-known-2-no-witnesses-fork.md), that test needs `--resume-at` to make its fork.
  The test first waited for the relay's `went_back`, and failed under load: a relay that is killed before it saves a later head has nothing to miss. It now waits for such a head before the kill.
