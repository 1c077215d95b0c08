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

## With fewer notes

Regular users now need [3 to 4 notes a channel](fewer-notes.md), and the model follows that. The mint interpolates with small integers and decodes no point twice, which is a quarter of its arithmetic by our count. A spend's purchase key is found while it is checked,
and not on the ledger's one thread. And a validator no longer looks at every parked transaction ten times a second, under the lock that all requests need.

The machines were as above, but their hosts were crowded: the old build did much worse on them than in the table above. So only these rows compare with each other. One run each, beside 1,400 regular users a second.

| Newcomers a second | Build | First byte: median | Had one when the run ended | Regulars served | Notes a second |
| --- | --- | --- | --- | --- | --- |
| 2,000 | Old, taking three notes first | 26 s | 64% | 9% | 5,000 |
| 2,000 | New | 13 s | 88% | 51% | 8,200 |
| 2,000 | New, and wallets wait 3 times as long before each further validator (not kept) | 15 s | 82% | 47% | 8,000 |
| 2,000 | New, with the public port on 2 threads of its own (not kept) | 35 s | 52% | 33% | 5,600 |
| 1,200 | New | 6.7 s, and 11.7 s for 95% | 100% | 99% | 8,800 |
| 2,500; 5,000 | New, without the last two changes | None | 47%; 21% | 29%; 10% | 7,100; 6,300 |

**The aim is still missed: on those machines it breaks just under 1,200 a second.** BLS arithmetic is 57% of a validator's time, and each newcomer takes 10 notes and spends 4.

We do not think that 8 such cores can serve 5,000. Even two notes, signed and spent, take about 0.8 ms of every validator by our count, which is 4 cores before any request is read. What would help next, in order: put off a newcomer's stock of seven notes while the ledger is slow;
give only channel-sized notes priority, since regular users' change now counts as urgent too; and ask only a quorum to sign.
