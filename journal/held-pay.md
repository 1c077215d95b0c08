# Held pay is never burned

## The problem

Pay beyond a relay's caps was held for `hold_epochs`, and then burned. An outside test left a relay with 60 MB held, ran `wallet unstake relay`, got no warning, and saw all of it burned about 1,150 epochs later ([J36](bugs/bug-j36-pay-beyond-the-caps.md)).
Three earlier fixes tried to give such a relay more cap. Each paid beyond the published caps, and was undone.

Burning protected no promise. Pay is bounded by caps whether or not the excess is destroyed, and a relay that signs for itself only holds its own money. Its one job was to end a leaver's row, which would otherwise be in every epoch for ever.

## The options

| Option | Cost | Verdict |
| --- | --- | --- |
| Keep burning, and make `unstake` refuse | An overloaded relay still loses pay: 2.9% in a model of overload, or 1.1% if it slows its users sooner | Half of the fix |
| Never burn, and keep the row | A row in each epoch for each leaver. If a tenth of Driftway's leavers are owed something, that is 1.7 million rows an epoch after a year (arithmetic) | No |
| Never burn; a leaver has no row until it bonds again | An entry and its totals in memory for each such leaver, about 500 bytes (arithmetic), and one lookup of its stake in each settlement | **Chosen** |
| The same, with leavers in a table of their own | No lookup, but new state in snapshots, and totals that a leaver's `relay status` could no longer read | Not built. It is the next step if those lookups show in the settling block. |
| Keep probing a leaver until it is paid | A state between bonded and gone, in the ledger, the directory and the relay | Not built. The command waits instead. |

The chosen rule changes no encoding. It also ends the rows that version 3 kept for ever for lapsed sponsored relays.

## What else had to change

- **Debts to probers.** A debt waits while it may be among held pay. Each debt counted *all* of the held pay as its cover, which was harmless while burning settled the account. Our first version kept that, and a test caught it: a leaver with 60,000 bytes held deferred 120,000 of debts, and kept 60,000 that it had been paid for probes. A leaver's debts now wait only as far as the pay covers their sum.
  An outside test then broke that twice. Each debt's cover began at the front of the held pay, so on the relay's return one payout released them all: it repaid 120,000 bytes when it had been paid 60,000, and `verify` rejected the ledger. Their covers now follow one another. And a debt that was disclosed after the relay had left gave it no row, so the sum was never checked. A new debt now always has one.
- **The audit.** `verify` compared the supply's `held` with the rows' sum. It now uses its own books, which outlast a gap in a relay's rows. After pruned epochs it cannot know every leaver, so it checks each epoch's change of that figure.
- **`unstake`.** A leaver's pay is safe, but out of reach without a new stake, and a sponsored volunteer has none. So the command waits while each payout lowers the held pay, and otherwise says why it cannot. `--now` skips that.

## What is left

A relay that never bonds again never gets its held pay, since no score covers it. That follows from promise 4 and the caps. The command sees only what the ledger has saved: in an outside test it left at once, and 8 MB that the relay claimed afterwards stayed held. So it now always waits for one payout, by which a running relay has claimed all that it has. Asking the relay instead would be quicker, but the wallet may be on another machine. It also does not stop users from adding to the pay while it waits: it notices that, and says so.
