# known 2: without witnesses, restored validators fork after 60 s

**Partly fixed.**

- **Found by** an outside test.
- **Cause.** The wait for relays and probers ended by a timer (also J3, manual 1.1 and 3.2).
- **Fix.** It ends when most have been heard, when more members vote than may lie, or on `--resume-at`. With nobody bonded, every member is awaited. Images of memory, and a restore that every caller is as old as, still fork.
- **Tests.** `with_no_witnesses_old_disks_wait_for_the_relay_however_long_it_is_away`, `with_nobody_outside_to_ask_old_disks_wait_for_every_member`.
- **Cost.** A network without witnesses needs its operators after a power cut if its relays and probers stay away, or if it has none and a member stays away.
