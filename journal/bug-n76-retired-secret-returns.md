# N76: A relay that is restored from its key answers to a secret that it had retired

**Fixed.**

- **Found by** a tester of the operator's tools.
- **How it showed.** An invitation stopped working after `relay rotate`, and worked again once `relay init` had set the relay up from its kept key. So would a contact that a censor had listed.
- **Cause.** The secret follows from the key, the address and `secret_generation`. That was a count from 0, and only `relay.toml` had it.
- **Fix.** `init` and `rotate` draw it at random.
- **Tests.** `a_relay_that_is_restored_from_its_key_takes_back_no_secret_that_it_has_given_up`.
- **Cost.** A relay that is set up again has a new secret even if it never rotated. Its users learn that from the directory, and invitations that name it no longer reach it.
  A copy of `relay.toml` from before a rotation still holds the old secret.
- **Tries at breaking it.** None yet.
