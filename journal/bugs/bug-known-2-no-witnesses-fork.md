# known 2: without witnesses, restored validators fork after 60 s

**Fixed** by [requiring witnesses](../witnesses-by-default.md). A network that opts out is for tests, and can fork. The guards below, and their tests, are deleted.

- **Found by** an outside test.
- **How it showed.** Three of four validators were restored while the fourth and the relay were off. Within 75 s a settled epoch had another root, and a confirmed 5 GB was gone.
- **Cause.** The wait for relays and probers ended by a timer (also J3, manual 1.1 and 3.2).
- **Fix.** It ends when most have been heard, when more members vote than may lie, or on `--resume-at`. With nobody bonded, every member is awaited.
- **A second fix.** The log still forked if the relays had seen nothing since the backups, while the one current member was away. Such a quorum now also waits for every member. So that a mere kill needs no operator, each validator keeps a *high-water mark*: the height that it last executed, in shared memory, where no backup reaches. A disk that has come so far is current, and needs only the relays. One that has not is `rolled_back`, and its export needs a declared loss. The head that a client shows counts too.
- **Tests.** `with_no_witnesses_old_disks_wait_for_the_relay_however_long_it_is_away`, `with_nobody_outside_to_ask_old_disks_wait_for_every_member`, `with_no_witnesses_old_disks_wait_though_the_relay_has_seen_nothing_since_the_backup`, `with_no_witnesses_a_clients_head_or_the_machines_memory_stops_a_restore_of_every_disk`, `with_no_witnesses_a_kill_of_all_with_one_dead_heals_once_the_relay_has_called`.
- **Cost.** Without witnesses, a power cut of a whole quorum needs `--resume-at` if a member or most relays stay away. Three tests had demanded that it heal by itself. Their disks and messages are exactly those of the fork, so they now demand the wait, and then that the operators' word heals it. Each block takes four more system calls.
- **What no fix can give.** Suppose that there are no witnesses, every disk is restored, every machine is rebooted, and no caller has seen a later block. The validators then have the same files and get the same messages as after a power cut. The same holds if a quorum resumes from images of its memory, where no process starts at all. Only an outsider that signs before each answer can tell, and that is a witness.
- **Rejected.** Waiting for operators after every power cut, even with everyone present. No copy of the later blocks is left in that case, so the wait would save nothing, and would tell the operators only of their own restore.
- **Tries at breaking it.** A mark that was left behind at a move vouched for any later backup (heals 4). It now counts only within 16 blocks of the disk: `with_no_witnesses_only_a_disk_that_its_machine_vouches_for_goes_on_without_a_member`. The cost was wider than we thought: see [heals 3](bug-heals-3-lost-mark.md).
