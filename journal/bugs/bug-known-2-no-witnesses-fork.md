# known 2: without witnesses, restored validators fork after 60 s

**Partly fixed.**

- **Found by** an outside test.
- **How it showed.** Three of four validators were restored while the fourth and the relay were off. Within 75 s a settled epoch had another root, and a confirmed 5 GB was gone.
- **Cause.** The wait for relays and probers ended by a timer (also J3, manual 1.1 and 3.2).
- **Fix.** It ends when most have been heard, when more members vote than may lie, or on `--resume-at`. With nobody bonded, every member is awaited.
- **Tests.** `with_no_witnesses_old_disks_wait_for_the_relay_however_long_it_is_away`, `with_nobody_outside_to_ask_old_disks_wait_for_every_member`. What is left has `with_no_witnesses_old_disks_wait_though_the_relay_has_seen_nothing_since_the_backup`, which is expected to fail.
- **Cost.** A network without witnesses needs its operators after a power cut if its relays and probers stay away, or if it has none and a member stays away.
- **What is left.** With no witnesses, the log still forks if no caller has seen anything since the backups, or if validators resume from images of their memory. In the first case every disk and message is the same as after a power cut that one member does not survive, which must heal. In the second no process starts at all. Only an outsider that signs before each answer can tell, and that is a witness.
