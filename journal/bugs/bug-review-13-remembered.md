# review 13: an unreadable `committee/remembered` passes for none

**Fixed.**

- **Found by** an outside test.
- **Cause.** A failed read became an empty record.
- **Fix.** Such a validator waits for every member, and its export names the file.
- **Tests.** `a_validator_that_cannot_read_what_it_was_shown_waits_for_every_member`.
- **Cost.** That wait.
