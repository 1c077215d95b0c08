# Fees first, and work last

This replaces [the toll](toll.md) and [the fare](floods.md#the-public-port). [The validator](../docs/protocol.md#prices) says how it is now.

## The problem

We had asked for proof of work from everything but what we judged, on arrival, to "pay its way". An outside review got round that three ways.
1,024 copies of a receipt that raised a total by one unit counted as 1,024 paying receipts. Anything under a relay's bond was free, even
receipts for no channel. And a transfer was priced by its CPU time, though it left an account and an order in memory for seven epochs, so single
units hopping from key to key filled every validator. Both keyed rate limiters also forgot every debt when their tables filled.

Users' traffic may bear no new fee, so withdrawals, change and deposits stay free. Bonding may need no more than the stake.

## Claims

| Option | Verdict |
| --- | --- |
| Count only distinct channels with a least rise, on arrival | It is the same guess, made better. A thousand transactions sent at once can each promise the same rise. It also adds a lookup for each receipt, and could charge a relay for claims that were forged in its name. |
| A fee for each receipt | Changes what relays are paid, and makes a repeat cost money, which "everything can be said twice" forbids. |
| Slash the bond | A user can send an honest relay dust. |
| **Let the ledger say what each transaction paid, and charge the rest to the bond afterwards** | Chosen. Nothing is guessed, and what ran is authentic. Every validator sees the same log, so four validators do not give four allowances. |

Charging afterwards lets a burst in before the first charge, so the debt is checked again when a transaction leaves its queue. A relay in debt is
not shut out: it does 0.2 ms of work a receipt until real fees or time have paid the debt off. A stranger's claims get no exemption at all now.

## Accounts

| Option | Verdict |
| --- | --- |
| A least balance for a new account | The review's suggestion, and no help here: the least balance hops from key to key as one unit did, and each hop leaves an empty record. |
| A fee on every order | Withdrawals and bonds must be free. |
| A fee on every transfer | Gifts and probers' change are taken by transfers, and would arrive short. |
| A fee, except to empty an account | The attack is made of just such transfers. |
| **A fee that also pays for emptying the account, once** | Chosen. One fee buys at most two records. It costs a flag in each account: 56 bytes in place of 48. |

Two ways to leave records have no fee that we may charge: a deposit of notes, and an order that changes a bond. They are priced at 10 ms, for their
memory, where their CPU time is under 0.3. Every round trip of credit through notes has a deposit in it, and honest wallets make few.

## One proof of work

The stamp was bound to a transaction and the ledger's time, and the fare to a connection. Now a validator sets a challenge, and takes each
solution once, for a request or for a connection. Nothing needs binding, since requests are [encrypted](encrypted-requests.md). A proof is no longer good at every
validator, the sender needs no clock, and the validator can set the price, up to a limit that the sender knows.

We could not drop work altogether. A read has no account, and naming one would join a user's reads to its money. Equi-X would resist graphics cards, and its
licence is not one that we allow.

A relay can no longer check the signatures in what it forwards, so a forger can get a relay's address into the slow lane. A suspect address
therefore pays eight times the price for a spend, which keeps that lane short. We reckoned that figure, and have not measured it.

## Numbers

A devnet of four validators and the attacker on one machine of 8 cores, with `crates/uplink/examples/spam.rs`, which does no work. One run each.
The table has the transactions that got into the log and, in brackets, the validators' CPU seconds together.

| Attack | Addresses | Seconds | Before | First version | Now |
| --- | ---: | ---: | ---: | ---: | ---: |
| `copies` | 1 | 10 | 3,418 (69) | 460 (18) | 240 (12) |
| `ghosts` | 1 | 10 | 3,358 (68) | 525 (20) | 226 (12) |
| `copies` | 256 | 20 | 6,231 (131) | 6,887 (135) | 1,299 (55) |
| `rebond` | 256 | 20 | 16,967 | 657 | 310 |
| `accounts` | 256 | 40 | 313,006 | 156,393 | 19,342 |
| ... accounts that it made | | | 312,995 | 2,048 | 2,048 |
| ... credit that it spent | | | 1 kB | 1.07 GB | 1.07 GB |

Before, the first three rows were bounded only by the machine. Now they are the free allowance, and over half of the first two is a burst that comes once.

**The first version was not enough, and only the run showed it.** From 256 addresses the copies got in as before, because that many allowances are the
whole total; so an IP prefix now has a limit of its own. And the transfers, now refused, were still logged, at a price of 67 µs each; so a
transfer is now priced at all that its fee pays back. Reading the code again also found that the mint searched its files, and signed old notes again,
for nothing. We first limited that with `Busy`, and then saw that a flooder behind a relay could stop its other users restoring their wallets. It is now work like the rest.

## What admission still allows

- Fairness is by address (an IPv4 address or an IPv6 /56). Whoever has thousands can take most of the open and read queues, and of the connections. The staked queue, and so payouts, is shared by key.
- People behind one address, or one forwarding relay, share its allowance and its penalties.
- Proof of work is priced for CPUs. A GPU does it a thousand times faster, and is then held back only by the queues.
- Withdrawals and reclaims have no fee, so an attacker can pass credit through notes and back. 13 IP prefixes get all of the free allowance: about 560 notes a second at each validator.
- Within its allowance, a flooder costs a validator more than it costs itself ([the figures](floods.md)).
- The explorer, the JSON API and `/metrics` are closed to an address for as long as someone floods from it. Behind a proxy that all visitors share, raise `port_us_per_s`.
- Readers of old epochs share one thread, and can keep each other waiting for almost nothing.
- A lying validator can make the others verify replays and forged receipts, with up to half of their threads, and read a page for each idle channel that its batches name. It is not slashed for it.
- Replays of a relay's claims use up its credit. It then pays like anyone else, and is still waited for.
- Colluding relays can add 5 s to an epoch's grace. A late crowd of under 2% of the roster a second is not waited for, and is paid in the next epoch.
- A wiped validator does not fetch the directory. That fills within 2 minutes, from relays' heartbeats.

## What it does not do

- **The free allowance is still free.** Thirteen /48s get all of it: a second of each validator's time a second, in each of four pools. Others then do
  2 ms of work for a read. Prices also leave out the cost of a block, so any trickle on an idle network costs the validators more than it says.
- **An account still costs only the 64 KiB left in it**, if it is opened by a deposit, and that comes back. A gigabyte of every validator's memory takes 850 GB of
  credit, and half a day of the whole free allowance or 1,300 core-hours of work. A least balance would have to burn or strand honest users' small change. The
  remedy is to keep idle accounts on disk, as old nullifiers are.
- A lying validator puts what it likes in its own batches, and can run up a relay's debt by replaying its claims.
