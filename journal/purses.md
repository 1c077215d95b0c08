# Purses: a channel for a tenth of the cost

**Problem.** Every channel was paid for with notes, and its change came back as notes. That was 3.2 ms of each validator's CPU for a channel, mostly blind signatures, and 6 TB of nullifiers and issued notes for a year at Driftway's peak.
The targets are 0.3 ms, 300 GB, 5,000 newcomers a second with 31 validators, and a mint that does 90% of its best at twice its load.

**Decision.** Both of two designs. Notes fill a *purse*, which buys many channels and takes their change back. A purse can also *renew* a channel in place. [The ledger's manual](../docs/spec/ledger.md#purses) has the rules.

## The options

[The model](linkage_model.py) gives every design the same six weeks of Driftway's users, scaled to 2 million online. These are seed 1's figures. With seeds 2 and 3 no share moves by more than two points.

| Design | Hops | Openings a second | Notes a second | GB a year |
|---|---|---|---|---|
| A note for each channel | 1; 2 | 923; 1,712 | 3,033; 5,777 | 2,353; 4,482 |
| Notes that renew a channel | 1; 2 | 752; 1,504 | 3,008; 5,720 | 2,333; 4,437 |
| Purses | 1; 2 | 933; 1,725 | 201; 207 | 156; 160 |
| **Both** | 1; 2 | 777; 1,542 | 200; 206 | 155; 160 |

Probers add about 150 notes a second, which makes **about 270 GB a year**. That is arithmetic on a model, at 12.3 bytes for each of a note's two records.

- **Renewals alone save almost nothing.** Most channels end because the user leaves or moves, not because they run dry, and each such channel still costs a note and its change.
  The lab's driver for them is in the commit "lab: a rival to purses, in which notes fund and renew each channel".
- **Purses alone** cost a small wallet too much. It may lock only a fifth of its credit, so its channels are small and their opening fees pass a twentieth. A renewal costs a sixteenth of that fee.

## What a validator can link

It sees the whole log, and runs a tenth of the relays, which tell it their users' addresses. A *pseudonym* is what the log shows as one party.

| Design | Hops | A pseudonym's hours: median; 95% | Bytes tied to an address | Destinations tied | Purses that chain |
|---|---|---|---|---|---|
| A note for each channel | 1 | 0.2; 10 | 10% | 10% | |
| Notes that renew a channel | 1 | 0.4; 12 | 10% | 10% | |
| **Both** | 1 | 52; 383 | **53%** | 10% | 1.1% |
| Both, and a new purse may use any relay that the user knows | 1 | 52; 362 | 53% | 9% | 57% |
| A note for each channel | 2 | 0.3; 11 | 5% | 0% | |
| **Both** | 2 | 60; 583 | **29%** | 0% | 1.4% |
| Both, with one purse for both hops | 2 | 50; 421 | 52% | 5% | 2.8% |

**This is the price.** Once one of a purse's relays colludes, the validator learns the relay, time and size of all that purse's channels. It learns no more destinations.
Two rows shaped the wallet. Exits have a purse of their own. And a purse keeps to its own pass's relays, or else a shared relay would join each purse to the next.

## What changed on the way

- **One purchase to a payment, and no sequence number.** The payment's proof goes to the relay, which must not see the purse's other channels. A channel's key is the purse's key, tweaked by the payment's last height and nonce, so a replay buys nothing and payments need no order.
- **The wallet pulls a gift.** At first a gift's key pushed a withdrawal to an account. Then anyone could overwrite that account's memo.
- **Change is rounded down to 64 KiB,** so that exact amounts do not join a purse to a later one.
- **Signatures come in the withdrawal's reply.** Asking for them was a second request and a second proof of work.
- **The mint's window adapts.** It grows while rounds finish in time and shrinks when they do not. What does not fit is refused at once with `MintBehind`, before it is ordered.
- **Nullifiers are filed by era.** A payment needs only the running era's. A past era's file is read only by reclaims, so losing it delays only them.

## Measured

`tollgate-lab crowd --validator-rtt-ms 200 --seconds 12`, with 4 validators and the generator on one 32-core machine whose host was busy. Each row is one run, except the first, which is two.

| Beside 1,400 regular users' channels a second | A validator's CPU for a channel | Notes | A regular's opening, 95% | First byte, 95% |
|---|---|---|---|---|
| **Purses** | **0.61 ms; 0.69 ms** | 0.004 a channel | 1.3 s | |
| Notes that fund and renew a channel | 1.43 ms a payment | 1.7 a payment | 3.0 s | |
| Purses, and 1,250 newcomers a second | | 1,110 a second | 1.6 s | **7.3 s** |
| 2,500 (void: the generator fell behind) | | 1,397 a second | 81% were served | 13% got there |
| 5,000 (void) | | 3,330 a second | 12 s; all were served | 27% got there |

The CPU is all that a validator used, idle cost included. The runs are too short for purses to run dry: the model's note for every 7 channels would add perhaps 0.1 ms.
On 4 cores at 150 channels a second, in turns, the old code took 7.2, 11.9 and 15.2 ms, in runs that were void, and served 29 to 57% of the users. Purses took 1.4, 1.2 and 1.4 ms, and served all.

With 31 validators on 32 cores without IFMA, we ran `crowd --validators 31 --validator-rtt-ms 200 --seconds 12 --warm-up-s 20 --regulars-per-s 700` four times, to find [N230](bugs/bug-n230-a-validator-panicked.md). Since its fix, three runs with no newcomers on 21 cores had no panic, and cost 0.88 to 0.89 ms a channel.

| Newcomers a second | Outcome |
|---|---|
| 0 | **0.67 ms** and 2.3 requests a channel. All were served, 95% within 1.2 s. |
| 0; 300 | A validator panicked in each. |
| 1,250 (void: the generator fell behind) | 883 notes a second, and 17% got a first byte. 99.5% of the regular users were served, 95% within 16 s. |

## What is left

A channel cost twice its target, a first byte took over 5 s on an idle network, and overload had been tried only in a model. [Crowds](crowds.md) goes on from there.
