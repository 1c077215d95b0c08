# K13: A quorum of any past committee's keys yields the network's keys

**Open.** Whoever gets the identity keys of a quorum of any past committee can forge certificates and notes, until the network is restarted.

- **How it showed.** After all four validators were replaced, the founders' keys still opened shares of the key that was in use.
- **Cause.** Resharing keeps the secret, so that readers need only one public key. Shares are sealed to identity keys in public files, so that no lost disk can lose one.
- **Fix.** None was built; the argument is below. Erasing shares is not enough, since the envelopes are public. It takes new keys with each committee, a chain of them that every reader follows, and notes that are reissued.
- **Tests.** Expected to fail: `validators_who_have_all_been_replaced_hold_nothing_of_the_networks_key`, and `a_mint_that_signs_unpaid_notes_takes_nothing_from_those_who_paid`.
- **Cost.** None.
- **Tries at breaking it.** A tester checked the argument. It holds for a reader who has only the genesis. Rotation would still stop forged notes on the live ledger, and that is untried as a whole.
  Its first step was tried, and not kept: each handover dealt new secrets. The former validators then held nothing of the keys in use, so the first test above passed. But in `a_wholly_new_committee_signs_and_mints_under_the_founders_keys` a certificate at height 30 was refused as forged, as every reader would refuse it.
  No smaller change exists. While the secret stays, any past quorum has it; and once it changes, every reader must learn the new key.

## What no fix can give

A validator's key is all that it backs up, and with the public files it must be enough to take the validator's place again. So the founders' keys and `founding.bin` can do, at any later time, all that the founders could.
That includes running a second history from the genesis, with handovers to committees of their choice. A reader who holds only the genesis sees two histories that pass the same checks. This is the long-range attack on proof of stake, and new keys for each committee do not stop it.
Only keys that are really erased do, which an honest leaver can already do and a dishonest one will not; or a recent anchor from outside, which a new network file is.

## What forged notes cost, and what would not bound it

The ledger takes back no more than it has issued, so a forger makes no money. But it takes that of whoever holds notes, and the second test shows an honest note refused afterwards. Three smaller changes were thought through, and none was built:

- **A count for each denomination.** The forger reads the counts from the log and forges to match, so it takes as much as before. A note's generation is hidden when it is issued, and cannot be counted at all.
- **Proving a note by its blinding factor,** as GNU Taler's recoup does. The ledger could then find its withdrawal, and take no forgery. But that links each such spend to an account, and as a remedy after the theft it would pay twice.
- **New mint keys alone, at each handover.** Notes in hand would stop verifying, and a restored wallet could not have its old notes signed again. So the old keys must be kept and reshared too, each with its own count, which is the rotation below.

## What rotation would give

With a new key for each committee, each certified by the last, a reader who has followed the chain past a committee can refuse that committee's word on anything later. Sitting validators are such readers, so old keys could no longer mint notes that the ledger takes, once the old mint's notes had been reissued or had expired.
By default [none expires](bug-w14-notes-expire.md), so the old keys could still take the credit of every wallet that has been away since, unless those notes were proved by their blinding factors.
It takes a fresh DKG at each change, a key number in every certificate, the chain in every proof that a relay or an invited client checks, and a mint key for each generation of notes. That is a new protocol version for every node. A [restart](../../docs/operations.md#when-the-quorum-is-lost-for-good) makes such a rotation by hand today.
