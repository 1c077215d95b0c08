# A crowd of newcomers, and the mint

## The problem

A blackout brings 5,000 newcomers a second, and each should have a first byte within 10 s. The full form said 0.7 s, but it buys notes beforehand, 128 at a time. A real newcomer withdrew six
notes from its gift, and each request had a round among the validators to itself, with its own pairings.

## The model

    tollgate-lab crowd --newcomers-per-s 2000 --regulars-per-s 0 --seconds 30 --out crowd

Each newcomer makes the 18 requests that we read out of the real client's first minute: a withdrawal and two channels before its first byte, and then the rest of its gift, a look for an
earlier copy, a pass, a stock of seven notes and a second path. Regular users each take a channel's change as 11 notes and spend them, 1,400 times a second as at Driftway. The first byte is the two channels plus ten round trips of 200 ms.

It is kinder than life in three ways: no receipts, no sealed requests and no proofs of work. It is harsher in two: every newcomer needs two hops, and does the rest at once. It is a command of its own because the load takes
two machines, and the full form runs on one.

## What changed

- **Requests share rounds** of up to 256 notes, and so pairings. Under load rounds held 177 to 242 notes. A batch's spent notes likewise share one multi-pairing.
- **A newcomer takes three notes first**, not six, and a busy mint gives such requests three quarters of each round, and a queue of their own.

## Results

Four validators of 8 EPYC cores, 140 ms apart, and 30 s of arrivals; one run each. Half a core of each went to the tunnels between the machines. No wallet was refused.

| Newcomers a second | Regulars | First byte: median, 95% | Notes a second | Cores |
| --- | --- | --- | --- | --- |
| 2,000, taking six notes | none | 7.9 s, **24.7 s** | 11,700 | 5.9 |
| 2,000 | none | 5.3 s, 6.7 s | 9,500 | 5.5 |
| 3,000 | none | 8.8 s, **20.9 s** | 7,800 | 5.7 |
| 1,000 | 1,400 | 4.8 s, 5.3 s | 20,300 | 6.1 |
| 2,000 | 1,400 | 11.9 s, **21.2 s** | 7,000 | 6.2 |
| 5,000 | 1,400 | **29.5 s**; 42% had none when the run ended | 7,800 | 6.3 |

**The aim is missed.** It breaks between 2,000 and 3,000 a second on an empty network, and between 1,000 and 2,000 under Driftway's regular load. Even at 2,000 the later notes fell behind: a tenth had no stock when the run ended.

## What we got wrong, and what is left

We expected newcomers to be the load. But **regular users' change is 15,000 notes a second**, ten times what the full form asks of the mint, and takes most of 8 cores by itself. Fewer notes for change would do more than anything here, and
[for the disk](years-of-notes.md) too.

Past the break the mint signs a third of what it can. Over half of a validator's time is still BLS arithmetic, and half of its replies are `Busy`, after which a wallet at once asks the next validator. We have not found how much of that arithmetic is done twice.

| Not built | Would give |
| --- | --- |
| Opening the first channel straight from the gift's account | No mint before the first byte. But the log would link the giver to the relay, which notes are there to prevent. |
| One note first, when the invitation has an exit | A third of the urgent work. A user who turns out to need two hops would wait about 4 s more. |
| Wallets that back off for longer when all validators are busy | An end to the collapse, probably. |
| Interpolating with small integers, and asking only a quorum | A third of the mint's arithmetic, by our count. |
