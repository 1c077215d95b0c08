# K13: A quorum of any past committee's keys yields the network's keys

**Open.** Whoever gets the identity keys of a quorum of any past committee can forge certificates and notes, until the network is restarted.

- **How it showed.** After all four validators were replaced, the founders' keys still opened shares of the key that was in use.
- **Cause.** Resharing keeps the secret, so that readers need only one public key. Shares are sealed to identity keys in public files, so that no lost disk can lose one.
- **Fix.** Not tried yet. Erasing shares is not enough, since the envelopes are public. It takes new keys with each committee, a chain of them that every reader follows, and notes that are reissued.
- **Tests.** Expected to fail: `validators_who_have_all_been_replaced_hold_nothing_of_the_networks_key`.
- **Cost.** None.
- **Tries at breaking it.** None yet.
