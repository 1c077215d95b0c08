# Campaigns: invitations in numbers, and sponsored stakes

## The problem

A trial of e217baac as a founder made 12 to 15 invitations a second, so 100,000 would have taken two hours. All 4,638 that it made named three of the same four relays, those that
the founder's client knew, and blocking those four ended them all. Nothing said which were taken. A volunteer needed a stake from someone who had first to be told her account.

## Paying

Each gift was a read and a transfer, one after the other, with three syncs of the disk. Only the last option below was built, so the others' figures are arithmetic.

| Option | For 100,000 | Why not |
| --- | --- | --- |
| Transfers with consecutive nonces, many under way | 100,000 proofs, and 200,000 lines of history | The mempool keeps no order, and a wrong nonce is refused |
| A transfer to many accounts, through the outbox | 98 in a row, or 100 s at one second each; 38 MB of history, read by every command | The outbox cannot learn after 6 epochs whether one ran. An empty account does not say who emptied it. Nothing expires unless the founder is there. |
| One Merkle root for all gifts | One transaction | A link grows by a 544-byte path, and every client needs a second way to take a gift |
| **Batches that the ledger remembers** | 98, four at a time; 3.2 MB on top of the accounts while open, and 23 kB after | |

Once a batch is remembered for ever it needs no nonce, no outbox and no local record of what was paid. Its secrets follow from the key and the campaign's name, so even a lost disk pays nothing twice.
A gift is still a plain account, so taking one did not change.

A giver who may take back from any account that she lists could pay a merchant revocably. Refusing accounts that exist does not stop that, and lets anyone who sees a batch spoil it with one unit.
So each gift's key signs its consent, which is two thirds of a batch's bytes.

Four at a time is what one address's allowance admits before the fees refund it. More would draw on the shared reserve, and then need 8 million hashes each.

## Relays

| Option | Why not |
| --- | --- |
| Validators show founders the whole directory | Whoever steals or buys that right lists every relay for nothing |
| A pass for each link | Beyond a few hundred, each pass that one address shows takes 1.2 million hashes. A leaked block of 1,000 links would name 4,000 relays. |
| **`√n` passes, each for consecutive links** | |

A link names all four of its pass's relays, where a client's names three. That keeps the pass's two exits and its port 443, and the link lives longer.

## Measured

Seconds for `wallet gift 1MB --invite --count N`, old and new in turns, each on a fresh devnet of 4 validators and 10 relays. Everything shared 3 cores of a busy machine, with files in memory.
The new build had no link-time optimisation, which slows Ed25519.

| N | e217baac | Now | Relays named now |
| --- | --- | --- | --- |
| 1 | 0.11, 0.09, 0.12 | 0.04 each | 3 |
| 10 | 0.61, 0.57, 0.66 | 0.23 each | 7 to 9 |
| 100 | 5.29, 5.39, 5.31 | 0.25, 0.26, 0.25 | 10 |
| 1,000 | 52.4, 52.5, 52.4 | 0.51, 0.53, 0.49 | 10 |
| 100,000 | Not run; 5,240 by extrapolation | 16.7, 17.9, 15.6 | 10 |

The roofline is a key and a signature for each gift, and a check at each validator: at 40 and 4 × 7 µs, 2.3 s on 3 cores. We did not profile the gap, since the target was a minute.
Over a real network the 60 or so round trips would count for more, and a ledger that takes a second to answer would miss that target narrowly. Base58 is now encoded word by word; that gain was not measured by itself.

An unnamed campaign of 100,000 was killed 21 times at random, and a validator once, and its reclaim 5 times. The account was right to the unit after both.
That run did find a fault: a kill just after the order was recorded kept its gifts out of the key's file of gifts for good. That is now a step of its own.

We first took each whole line of a file as its label. Exported tables then had their titles and headings paid for, and their quotes kept. A file with several columns is now refused.

## A sponsored stake

A plain gift of the stake can be redeemed by any user, or unbonded and spent after a day. A stake taken from first earnings lets anyone fill the roster for nothing.
So the stake waits in an account with no key, can only become a bond, and goes back to its sponsor. The volunteer can still keep it bonded for ever.

## A pay list that was edited

A line's request id followed from the whole list, so an edited list was a stranger to the run that was cut short. Its refusal also marked the last payment as named, and then the original would not resume either.
Each payment now records its run. A list takes over all of an unfinished run's payments or none, so an unrelated list that shares a line is still refused, unless that was the only line paid.

## Left

- A sponsor cannot call a stake back from a relay that has vanished or misbehaves, and there are no sponsored probers.
- A pass's ticket expires after 6 epochs, so a campaign that is resumed later buys those that were under way again.
- `send-list` is still one transfer at a time.
- A relay has no daily quota. New limits and a pause restart it, which is simple and cuts streams that outlast the drain.
- The client's page has no switch for the TUN. It needs root, and sockets that were marked before the first connection, so it means restarting the client, whose page then has a new address.
