# operator 4: backups from before a restart's first start fork

**Partly fixed.**

- **Found by** an outside test.
- **Cause.** The `first-start` note turned off the wait for relays.
- **Fix.** A restart without witnesses waits for them too. The note is the founders' word after 60 s only beside the very key file that it was written for. A volume's snapshot keeps that file's identity, so there a relay must call within the 60 s.
- **Tests.** `a_note_that_comes_back_from_a_backup_is_told_from_the_ceremonys_own`, `a_validator_that_no_relay_knows_joins_members_that_have_heard_them`.
- **Cost.** Up to 60 s at such a restart. The note has 32 more bytes.
