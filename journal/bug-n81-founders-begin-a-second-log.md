# N81: Founders who come back with empty disks begin a second log

**Partly fixed.** A quorum of a past committee that comes back with old disks, and with network files that name no other sitting member, can still go on from that old state.

- **Found by** a tester of the operator's tools.
- **How it showed.** The committee had grown to seven, and three of the four founders started again from their keys. After 4 s they ran a new log from the genesis, with valid certificates. A balance of 96 GB was given as 0, and 36 GB was "Sent" that the real ledger never saw.
- **Cause.** An empty disk knows only the founding committee, and three such disks confirm each other. The sitting members cannot connect, since those three do not know them.
- **Fix.** `found` leaves an empty file beside the key, and the validator deletes it at the first block. Without it, a validator never votes to begin a log.
- **Tests.** `founders_that_come_back_with_only_their_keys_do_not_begin_a_second_log`.
- **Cost.** A founder who moves its key before the first start must move that file too. A copy of it defeats the check.
- **Tries at breaking it.** None yet.
