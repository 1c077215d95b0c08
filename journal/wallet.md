# Notes and the wallet

## The problem

A wallet holds bearer money on a phone that is killed, restored from old backups and sometimes copied.
It talks to the ledger through relays that may drop or alter anything. And it must not undo the notes'
blindness by what it asks, or when.

## The file is a cache

The obvious design is a write-ahead log with an entry for each step. That makes the file the truth, so
that losing it loses money. Instead every key is derived from (seed, network, generation, counter), and
the first note of a spend lends its key to the channel and to the account that gets the change. The
ledger then knows all that the file does. Change, the renewal of old notes, the breaking of a large
note and parking all turn out to be one thing: a one-time account that is emptied into notes.

That left one file, replaced whole. It is synced before a withdrawal, and before and after an opening.
Totals are not synced at all: a relay shows the last receipt, and the client checks its own signature.

## An absence cannot be proved

The mint's "no such note" carries no certificate, so a relay can say it of a note that was paid for.

| Option | Why not |
| --- | --- |
| Believe it when every route agrees | A user behind a firewall may have one route. |
| Never use a slot twice, and ask about it for ever | Every lost answer leaves a gap, and recovery stops at gaps. |
| **Use the slot again in the next withdrawal** | Chosen. Either it is bought now, or the ledger *certifies* that it was bought before. |

The same refusal, and its twin "already spent", is how a clone or an old backup is noticed. So there is
no code for clones as such.

## Privacy

- **Amounts and times.** Notes are bought by powers of two, at a random moment once half the stock is
  gone. A test checks that an opening from stock is the only thing that the ledger sees.
- **Questions.** One query about two channels links them, so each is asked about alone. Recovery has
  to show all the notes together, so afterwards they are exchanged.
- **The carrier.** At first every request went through the relay in use, which so saw the account and
  the channels of one address: the blind signatures hid nothing from it. Account business now prefers a
  validator or an unused relay. That splits the knowledge and does not remove it. The real cure is to
  encrypt requests to a validator through a paid stream, and it is not built.

## Small change

A 64 MiB channel that is given back returns about seven notes. Paying with the largest notes first, as
the textbook does, never spends the small ones, so a seat that opens hundreds of channels an epoch would
collect thousands. The wallet now swaps its smallest chosen note for smaller ones while that adds up
exactly and fits in one spend. Over 1,000 channels it never holds 60 small notes (a test). Seats can also
take change straight into their account, since their reports have named those channels anyway.

## Notes expire

The ledger forgets spent notes after two generations, so unspent ones die too. A running wallet renews
its own. We first took that for enough, with generations of a week. Then the ledger's figures showed
that Driftway needs generations of hours, which would have emptied every phone that was off overnight.
So a client that is stopped *parks* its notes in one-time accounts. One that was killed still lost its
stock if it stayed off for a whole generation.

We wanted a refund after any absence, from bounded state, and found no design that gives both and keeps notes blind.
To refund a note the ledger must know that it was not spent, and blindness is exactly its not being able to subtract
the spent from the issued.

| Option | Why not |
| --- | --- |
| Register each note as unspent, soon after buying it | A kill before the registration still loses it, and it doubles the ledger's transactions. |
| Register it before buying it | Nothing anonymous can pay for the record, so it is free permanent state for anyone. |
| Leave the blinding with the validators, to be opened if the wallet falls silent | It names the relays of every user whose phone is seized or lost. |
| Keep only the part of the spent set in which abandoned notes may lie | With one wallet in ten abandoned, any part large enough to hide in is kept. |
| **Keep the spent set on disk, and for long** | Chosen. Memory is bounded by what is recent, and disk by `redeem_generations`. |

So an old note can still be paid into an account for a year, or as long as a network's founders choose, and the wallet
exchanges such notes when it starts. Parking stays, since accounts never expire. Recovery used to look half a year back
for change and parked money; it now goes to the network's beginning. An old backup looks through every generation since
it was made, because the copy that went on may have been killed in any of them.

The new test found a race that renewal always had: while the background task had all of a poor wallet's notes in an
exchange, an opening was told that the wallet was empty.

## Months of use

Every test above ran one start of one wallet. Run for weeks as people run it, the wallet had four faults, and none lost money on the ledger.

**Notes only ever grew.** Parked notes came back in the fewest denominations, so four of 64 MiB became one of 256. Restocking did not
count larger notes, and withdrew four more. A 2 GB wallet had 51 MB in its account at its seventh start. Weekly renewal did the same.

| Option | Outcome |
| --- | --- |
| Count larger notes as stock | Every opening would wait for an exchange, which is the link in time that a stock is there to avoid. |
| Withdraw change in the sizes that the stock lacks, and use it before the account | Chosen. 30 daily restarts and four generations now leave the account where it was, to the unit. |
| Also pay a surplus back into the account | Chosen too. Without it one download that ends early in a 4 GiB channel leaves 3.7 GiB in notes for good. |

The surplus first went back in powers of two of one denomination, each after its own random wait, to hide the sum. The months test
found 1.4 GB still in notes 22 hours later. It now goes in one deposit of whole notes, largest first.

**An idle client prepaid gigabytes.** The budget measured traffic as the fall in what its channels had left, and releasing an expiring
channel looked like 64 MiB in an instant. It now sums the rise in signed totals.

**Money in motion was counted at both ends:** a closed channel's change and the notes that it had become (54.5 GB shown for a 50 GB
wallet), and a late answer about the account over a newer one. A pending note now records its payer, recovery applies a channel and its
account in one step, and notes that another copy may have spent are not counted until the ledger says that they are unspent.

**A new file believed that it was up to date.** It took its first withdrawal's generation for the last in which it had been right, so
after lost data it looked back only one. The file now records that generation itself, and a new one starts from the network's first.
That costs a newcomer at most 105 points in two requests to the mint, where a full scan of a year would be 34,000.

## Two leaks through blinded points

A blinded point hides its note, but is itself a name. An audit used that twice.

1. Each start asked the mint about the next points, beside a read of the account. If the next withdrawal was a channel's change, the
   same point was in an order that the channel's key signed.
2. A relay that forwarded a withdrawal paid 64 KiB for one of its points first. The wallet took "already issued" for a clone, showed
   the relay all of its unspent notes, and then opened channels with them.

| Option | Outcome |
| --- | --- |
| Never withdraw a point that was asked about | Each start would leave a gap, and recovery stops at gaps. It must ask about exactly what would be used next. |
| Confirm a clone by asking about one more point, never shown before | The relay buys that one too, before it forwards the question. |
| Two series of keys, and no question about this generation's next change point | Chosen for the first. |
| Recover only on what takes the wallet's keys: a spent note or an emptied one-time account | Chosen for the second. |

Not asking loses nothing. A copy can withdraw change only from a channel, a one-time account or notes that this file knows of, or after
a withdrawal in the account's series, and each of those is noticed. A relay that pays for a point now learns that one note, which is
exchanged. What remains is that a real recovery shows the next 320 change points.

## What tests found

The tests run the real ledger in virtual time, and end in an audit: the wallet must hold exactly the
notes that the ledger has out, and no unit may be left in any other account.

- An old backup counted 192 MiB that it no longer had. The file still held the *intent* of an opening
  that had long gone through, so the next opening repeated it, succeeded, and learnt nothing. Worse,
  it meant that a spare channel's proof was not on disk, and a client killed in a partition could not
  have used it. An opening now syncs twice.
- By reading, before any test: a caller that retried after silence set aside a second lot of notes,
  because the background task had claimed the first. They now share one intent, and a test counts fees.
- Validators keep an empty account's orders out of the log, without a certificate. A spent gift would so
  have looked like an outage. The wallet now follows that answer with a certified read.
- 120 kills at random moments, over a route that loses a sixth of all messages and hides notes, lost
  nothing from the first run.
