# operator 4: backups from before a restart's first start fork

**Fixed.** The mark below has since been deleted: [witnesses are required](../witnesses-by-default.md), and a test network gives relays 15 s.

- **Found by** an outside test.
- **How it showed.** With no witnesses, validators that were restored to the moment after a ceremony voted at once, and a settled epoch changed.
- **Cause.** The `first-start` note turned off the wait for relays, and a backup brought the note back.
- **Fix.** The ceremony's word is on no disk. It sets the validator's [high-water mark](bug-known-2-no-witnesses-fork.md) to 0, in the machine's memory, and the first block raises that. Only a founder whose mark is 0 votes unheard. The others wait for most relays and every member, for over a third of the founders to vote, or for `--resume-at 0`.
- **Tests.** `a_note_that_a_volumes_snapshot_brings_back_does_not_begin_a_restart_again`, `a_second_upgrade_of_the_same_disk_does_not_say_that_its_log_has_not_begun`, `a_validator_that_no_relay_knows_joins_members_that_have_heard_them`.
- **Cost.** Founders without witnesses wait in that way if they reboot, move their keys or change containers between the ceremony and the start.
- **Rejected, and wrong guesses.** Four tries told the note from its copies: by the key's file, by a stamp in its content, by one in its modification time, and by its age. A volume's snapshot brings back all of those. The last also gave relays 60 s, and then forked. We took the bug for unfixable, since "nothing on those machines differs", and had overlooked that no snapshot of a volume holds memory. One voting founder used to be enough for the rest, but one that has never started would then lead three restored ones.
