# N76: A relay that is restored from its key answers to a secret that it had retired

**Fixed.**

- **Found by** a tester of the operator's tools.
- **How it showed.** An invitation stopped working after `relay rotate`, and worked again once `relay init` had set the relay up from its kept key. So would a contact that a censor had listed.
- **Cause.** The secret follows from the key, the address and `secret_generation`. That was a count from 0, and only `relay.toml` had it.
- **Fix.** `rotate` draws it at random, and so does `init`, unless it [finds the last one](bug-n104-restored-relay-loses-its-secret.md).
- **Tests.** `a_relay_that_is_restored_from_its_key_takes_back_no_secret_that_it_has_given_up`.
- **Cost.** A copy of `relay.toml` from before a rotation still holds the old secret.
- **Tries at breaking it.** At first `init` always drew one, and a tester found that this locked out the users of a relay that had never rotated: [N104](bug-n104-restored-relay-loses-its-secret.md).
