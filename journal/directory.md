# Who learns a relay's address

## The problem

A list of relays is a censor's block list, so addresses are not in the log or the public API. Yet two
million anonymous users must each find a few relays, in proportion to their scores, and seats must
find the relays that they are drawn for.

## Options for users

1. **An address comes with a channel.** No new message. But relays' ids are public, so a censor would
   ask for each in turn, at one opening fee apiece: 40,000 x 256 KiB, as the fee then was, is 10 GB of
   credit for the whole network, with no luck needed.
2. **A paid pass, with its certificate as the randomness.** The buyer cannot predict or grind it. This
   was the plan until we came to write it: every transaction may be repeated and is then proved again
   under a new checkpoint, so one pass would have drawn afresh for ever, free.
3. **A paid pass, hashed with a secret that validators share.** Chosen. The secret is their threshold
   signature over a fixed statement, so it needs no ceremony and survives changes of validators.

## Picking by score without leaking over time

The plain way to sample by weight is to lay the weights end to end and pick a point. But every epoch
changes every score a little, the point then falls on another relay, and a pass asked again each epoch
lists four more. Rendezvous hashing does not have that flaw, but costs a hash for every relay for every
pass, at thousands of passes a second when a crowd arrives.

So a pass looks only at the 256 relays after its secret point on a ring, and does weighted rendezvous
among those. Two tests in `crates/directory/src/sample.rs` hold it to both aims: a tenth of the relays
with half of the weight get 46-52% of the picks, and a pass asked again in each of 144 epochs, with scores
wobbling by a quarter, reveals fewer than six relays on average.

## Tags

Relays at one address must be measured together, so the log has to show which share one. A hash of the
address is reversed by trying all 2^32. The tag is instead a hash of the validators' signature over the
address, which they give only to someone who asks from there, and which seats check against the address
that they connect to.

## What a censor learns under the present rules

`tollgate-lab censor` runs against the real directory and the real draw, with 40,000 relays and 400 probers.

| 1,000 clients, each spending | Relays known, at 10% load | Relays known, at 70% load | Their share of the capacity, at 70% load |
| --- | ---: | ---: | ---: |
| 1 MB, which is one pass | 10% | 9% | 17% |
| 4 MB | 32% | 28% | 46% |
| 17 MB | 77% | 63% | 82% |
| 34 MB | 94% | 80% | 92% |
| 67 MB | 99.5% | 92% | 98% |

| Running one prober for | 1 hour | 6 hours | 12 hours | A day |
| --- | ---: | ---: | ---: | ---: |
| Relays known, with 5% replaced each hour | 13% | 50% | 66% | 73% |

So **a censor with money lists the network.** 34 GB of credit, under a second of Driftway's traffic, buys 8 or 9 relays in 10, and over 9/10 of the capacity of a busy network. Passes stop only a censor who will not pay, or cannot get credit.
A network under such attack should be founded with a far higher `pass_fee`, which its users pay too.

- A relay's bridge secret changes with its address, so a censor cannot find a moved relay by scanning. But **a pass keeps working**: asking again is free, shows its relays' new addresses, and replaces those that have left.
  A pass's proof is good for 3 days, so a censor must buy again that often.
- Every pass shows a relay on port 443. If a share `s` of relays are on it, they fill `s + (1 − s)^4 / 4` of the places. At 10% they are listed, and get new users, 2.6 times as fast as others.
- A seized device gives away at most 32 contacts, its 8 passes, and the ids of the relays that it has dialled, which are beside its key as well as in its data folder. Its history of payments is beside its key too.

## What this does not do

Every validator knows every address, so one lying validator can leak the list. Passes make listing
cost money in proportion to the network's size; they do not stop a censor who pays.
[The threat model](../docs/threat-model.md) has the figures.
