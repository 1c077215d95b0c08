# N71: Equal sends from two copies of a key both succeed, and one is paid

**Fixed.**

- **Found by** a tester of the user's commands. [W16](bug-w16-two-sends-at-once.md) had it as a cost.
- **How it showed.** Two folders with one key sent the same amount to the same payee at once, 2 times of 2.
- **Cause.** Ed25519 is deterministic. Both signed the same bytes, and the ledger answered the second as a repeat.
- **Fix.** Commands sign with `SecretKey::hedged`, which hashes noise into the nonce prefix. A transaction's digest covers its signature, so the second is refused for its nonce, and is signed anew. A repeat still sends the bytes that the history has.
- **Tests.** `equal_sends_from_two_copies_of_a_key_are_both_paid`.
- **Cost.** None. No format changes.
- **Tries at breaking it.** The tester's case, run again by its fixer.
  A tester ran two copies at once, twice, and both were paid.
