# Telling a gift that came back from one that its holder kept

## The problem

For an allowance the ledger shows `periods` and `is_ended`, and for its gift whether it is still whole. A revocation that returns a waiting gift leaves 0, ended and gone. So does a holder who sends the giver one unit and herself the rest, or who locks or bonds the gift and is then revoked.
An outside test had 200 GB listed as returned when 1 unit had come back (inputs 5). Version 4's rules are frozen, so the wallet must tell these apart.

## Options

| Option | Requests for `n` waiting links | Wrong when |
| --- | --- | --- |
| Look for signs of use in the gift's account | 1 for each 1,024, at each listing | The ledger has forgotten the empty account, after 6 epochs |
| Save which links were waiting, just before the revocation | None | The file is lost, another machine lists them, or the holder acts in between |
| Redeem each link as `wallet redeem` does | About `3n`, one after another | Never |
| **Send each a named transfer, 24 at once** | `n + 2`, and 1 for each 512 at each listing | Never |

These were compared by reading the ledger's rules. Only the last was built, with the first as a fallback.

## The choice

`gifts revoke NAME NUMBER…` first takes back the waiting gifts with the transfer that `wallet redeem` would sign. Its name follows from the giver's key, so no holder can use it, and the ledger remembers it with its amount for ever.
A link is `returned` if the ledger has that name, or if its batch closed with the gift in it. `reclaim`, `--all` and expiry close batches, so they send nothing more. No fee is added, since a gift's first transfer is free.

`revoke --unlisted` has no gift's key, and 30d6a837 sent no transfer. For their revocations the wallet goes by its saved decision, and by the gift's account showing no sign of use.

## What it costs, and what is left

Revoking a waiting link by number is one more transaction, and three digests that the ledger keeps. A link that one of those two older ways returned is listed as `revoked` on a machine that lacks the decision. One that they revoked after its holder had kept it is listed as `returned` once the ledger has forgotten its account. Only a new rule, which counts any debit of a gift as its taking, can mend those. `a_kept_gift_that_was_revoked_as_unlisted_is_not_listed_as_returned` is expected to fail until then.
