# wallet 9: After a new era, a stopped wallet counts its notes twice

**Fixed.**

- **Found by** an outside test.
- **How it showed.** A wallet of 2 GB showed 2.27.
- **Cause.** Another device's reclaim moves notes to the account, and changes no memo, so the record passed as whole.
- **Fix.** If a record's notes are of a past era and the account has risen, the balance is not known until a client has run.
- **Tests.** `a_stopped_wallet_does_not_count_notes_that_another_device_has_reclaimed`.
- **Cost.** A transfer from someone else has the same effect.
- **What failed, and wrong guesses.** Asking about the notes would settle it, but would show validators whose they are.
