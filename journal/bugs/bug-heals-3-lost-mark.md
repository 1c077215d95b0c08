# heals 3: with no witnesses and a member down, restarts halt the ledger

**Fixed** by [requiring witnesses](../witnesses-by-default.md), and deleting the mark and the waits that are described below. A test network now goes on by itself: `with_no_witnesses_a_power_cut_with_one_dead_heals_with_no_relay_and_no_operator`.

- **Found by** an outside test. It is a regression from [known 2's fix](bug-known-2-no-witnesses-fork.md).
- **How it showed.** One validator of four was down. Two others were upgraded from c20f3a7e together, and stayed `awaiting_members`.
- **Cause.** They had no high-water mark. By reading, our own unit lost it at every stop, since `DynamicUser` empties a user's shared memory, and so did every container.
- **Fix.** The mark is in `/run/tollgate-validator` where that exists, and the unit keeps it. A container shares the host's `/dev/shm`, so the mark's name now depends on the key as well as its path. A new mark removes those whose key file is gone, once they are an hour old: every validator ever run used to leave one behind.
- **Tests.** `the_validators_unit_keeps_the_folder_across_a_stop`, which only reads the unit, `containers_with_different_keys_at_one_path_keep_different_numbers`, `a_new_node_removes_only_old_numbers_of_deleted_ones`. The manual's upgrade, one at a time, never needed a mark: `with_no_witnesses_and_a_member_down_the_others_reboot_or_upgrade_one_at_a_time`. Neither systemd nor Docker was run.
- **What is left.** With no witnesses and a member away, two of four that reboot together, or leave c20f3a7e together, need that member or `--resume-at`. Expected to fail: `with_no_witnesses_a_power_cut_with_one_dead_heals_once_the_relay_has_called`, `with_no_witnesses_and_no_mark_it_goes_on_beside_a_member_that_never_stopped`.
- **Why it stays.** Each has a twin with the same disks and messages, in which the absent member has confirmed payments: `with_no_witnesses_old_disks_wait_though_the_relay_has_seen_nothing_since_the_backup` and `with_no_witnesses_two_old_disks_wait_beside_a_member_that_never_stopped_but_was_cut_off`. Any rule that goes on in one forks in the other.
- **Rejected.** Believing the member that never stopped, since it may have been cut off. Believing it only under protocol 2, which narrows that fork and does not close it. Telling a copy by its files' inodes and times, which a volume's snapshot keeps.
