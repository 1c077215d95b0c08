# K13: A quorum of any past committee's keys yields the network's keys

**Fixed,** for every node that has followed a later era. Whoever got the identity keys of a quorum of any past committee could forge certificates and notes, until the network was restarted.

- **How it showed.** After all four validators were replaced, the founders' keys still opened shares of the key that was in use.
- **Cause.** Resharing kept the secret, so that readers needed only one public key. Shares are sealed to identity keys in public files, so that no lost disk can lose one.
- **Fix.** [Eras](../eras.md): each committee deals new keys for certificates and notes, and every node follows the chain. Old notes are reclaimed by proof of purchase.
- **Tests.** `validators_who_have_all_been_replaced_hold_nothing_of_the_networks_key`, `a_retired_mint_that_signs_unpaid_notes_takes_nothing_from_those_who_paid` and `a_wholly_replaced_committee_certifies_nothing_that_a_following_node_accepts`.
- **Cost.** A second round of dealing at each change, and one request for each node.

## What no fix can give

A validator's key is all that it backs up, and with the public files it must be enough to take the validator's place again. So the founders' keys and `founding.bin` can do, at any later time, all that the founders could.
That includes running a second history from the genesis, with handovers to committees of their choice. A reader who holds only the genesis sees two histories that pass the same checks. This is the long-range attack on proof of stake.
A node that is shown both takes neither. One that is shown only the false one needs a recent anchor from outside, which a new network file or invitation is.
