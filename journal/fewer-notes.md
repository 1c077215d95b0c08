# Fewer notes for a channel's change

## The problem

A light user leaves 61.8 of a channel's 64 MiB. The wallet took that as one note for each unit in its base-4 digits, which is 11, and later spent all 11. At Driftway that was 15,000 notes a second, which
took [most of a validator's 8 cores](newcomers.md), and [17 TB of its disk](years-of-notes.md) in a year.

The change is public and has about 10 bits in it. Few notes of few sizes cannot carry that, so something has to give: the number of sizes, the precision, or the rule that money only flows out of the channel's account.

## The options

| Option | Notes a channel | Outcome |
| --- | --- | --- |
| One note of any amount. With a key for each bit, a signature by the sum of the keys is as safe as separate ones. | 1 to 2 | No. The amount shows when the note is bought and when it is spent, and on a small network it names the old channel. |
| A note with a hidden balance, and range proofs | 1 to 2 | Not built. It is new cryptography around money, and we expect one proof to cost more than 11 notes. |
| Leave the odd part for the next channel's account | 1 | No. That transfer joins the two channels in the log. |
| Round down to 1 MiB, and give the rest to the fees | 3 fewer | No. It raises the fee on a channel by half. |
| Round by lot | 1.3 to 1.8 | No. Users would gain or lose up to 16 MiB a channel, and could not check their balance to the unit. |
| **Pay small notes in, and take larger ones out** | **3.2 to 3.6** | Chosen. It changes only the wallet. |

A shopper who is owed 61 hands over 3 and takes 64. The wallet deposits spare small notes in the closed channel's account, and then withdraws. It costs one more transaction and its record. In return an opening is nearly always
of one note, which needs no record of its purchase. So the rule that swapped small notes into openings is gone.

## Which digits to round up

    python3 journal/change_model.py

| Rule; 400,000 channels each | Light user: notes | Bits shown | Any amount used: notes | Bits shown |
| --- | --- | --- | --- | --- |
| Before: split, and spend small notes on openings | 10.9 | 2.4 | 8.0 | 2.2 |
| Round up whenever there are the notes | 3.5 | 2.6 | 4.2 | 3.3 |
| Round up a 1 only with 6 notes in hand | 3.3 | 2.0 | 3.7 | 2.1 |
| **A 1 with 7, a 2 with 4, and a 3 with 1** | **3.2** | **1.6** | **3.6** | **1.6** |
| A 1 with 12, and a 2 with 8 | 3.1 | 1.4 | 3.5 | 1.4 |

The last row holds up to 158 MiB in small notes on average, where the chosen one holds 35 to 74. We expected the greedy rule to be the cheapest, and it is not: rounding up a 1 spends three notes to save one.

The first build took 4.2 notes a channel in the wallet's test, since openings still swapped the small notes away.

## What it reveals

The deposit names the closed channel, as the withdrawal always did. Its notes are blind, so they do not say which earlier channels they came from. Their sizes follow from the change, which is public, and from one
yes or no for each of five digits: whether the wallet had enough spare notes of that size. That is 1.6 bits a channel. The notes' generation shows too, as in any spend.

Those bits depend on the wallet's earlier change. So an observer who already has a guess at all of one wallet's channels, in order, can test the guess, at up to 1.6 bits a channel. It was the same before, at 2.2 to 2.4 bits, and those were shown by an
*opening*, to its relay as well. A relay can choose a channel's last digits, by claiming less than it is owed, and so choose which question is asked. It still gets five answers at most.

## What could go wrong with money

- **The deposit's answer is lost.** It is an intent on disk, like any spend. It is concluded before that account is read again, so that no balance counts it twice, and its channel's record is kept until then.
- **The file is lost.** Recovery looks at the account of every spent note's key, and the channel's is one.
- **Two copies of a wallet collect one channel's change at the same moment**, with different notes, and the slower is then lost for good. Its deposit lies in an account that the other has finished with. `wallet restore` now looks there. The
  survivor does not look by itself, since that would show all of its old channels together.

Each has a test in `crates/wallet/tests/wallet/change.rs`.

## What is left

A client that is stopped cleanly parks all of its notes, and withdraws them again when it starts: about 6 for its stock and 8 small ones. For a user who stops the program after each short session that is more than her channels take.
Parking guards only against an absence of over a year, so it could be left to those who ask for it. We did not change it.
