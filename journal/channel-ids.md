# A channel's id is never reused

## The problem

A note's nullifier is (generation, key), but a channel's id was the key alone. The mint signs blindly, so a buyer can have one key signed in
two generations, and open a second channel under an id that the ledger has forgotten. An outside audit used this twice. One prober got an honest
relay barred for 282 epochs, for 2 MiB, because the list of probe channels still to be closed found the new channel. And one signed receipt
was paid to two relays.

Reading for other things keyed by the id gave two more. A relay's signed order to close the first channel also closes the second, while the
relay goes on serving it offline. And a proof of the first channel's terms, which "never goes stale", lets its owner use one relay and pay another.

## Options

| Option | Why not |
| --- | --- |
| Check the relay and expiry where the ledger keeps lists of ids | Mends the first attack only. |
| Spend a key once in neighbouring generations | The id comes back three weeks later, and old receipts and closes with it. |
| Spend a key once in all remembered generations | One disk read for each of 52 generations: about 170,000 a second at 3,300 openings a second. The id still comes back after a year. |
| Put the expiry in receipts, closes and probe names | Every table keyed by id, in the ledger, the relay and the checker, must then know that ids repeat. |
| Make the id a hash of key and generation | A receipt can no longer be checked without state unless it carries both, and grows. |
| Grind keys until their low bits give the generation | 2^k tries for each note, and the id comes back after 2^k generations. |
| **Derive the channel's key from both** | |

The costs in the table are arithmetic; none of the losers was built.

## The choice

The channel's key is `A + H(A, g)·B`, for the note's key `A` and generation `g`: the pay-to-contract construction, which Taproot also uses.
The owner adds the same hash to its secret scalar. Two pairs that give one key would be a collision in `H`. Receipts, the wire and every table are as they
were, and a validator does one more fixed-base multiplication for each opening. Passes are named in the same way, so that a wallet has one key for whatever a note buys.

Such a key has no seed, so signing moved to `ed25519-dalek`, which takes an expanded key. Its signatures are plain RFC 8032 ones.

The test is `one_key_in_two_generations_names_two_channels_and_a_receipt_counts_in_one`.

## A wrong guess

We first took the audit's own remedy, "let a key be spent once across generations", to be a one-line change of fingerprint. It is, but nullifiers
are filed by generation, and a lookup is cheap only because it knows which files to skip.
