# A node that is behind pulls what it lacks

## The problem

An outside test halted the ledger for good in two ways, and kept a wiped validator away for good in a third (limits [1](bugs/bug-limits-1-returning-witness.md), [2](bugs/bug-limits-2-burst-halts-slow-witnesses.md) and [4](bugs/bug-limits-4-wiped-validator.md)). In a fourth a witness downloaded 12 times the log ([3](bugs/bug-limits-3-hiccup-cripples-ledger.md)). Each transfer had a fixed number of requests in flight and a fixed timeout, asked more peers when it was late, and began again if one piece failed. On a full link all three make it later still.

The targets were to clear any backlog in twice the time that the spare rate needs, at 0 and 200 ms, with at most 1.5 times the bytes, and with no false alarm.

## The window

`crates/transfer` serves witnesses' parts, snapshots, files of notes and epochs. Options with no numbers were rejected on paper.

| Option | Verdict |
| --- | --- |
| A smaller fixed window | 4 pieces of 256 kB at 200 ms are 42 Mbit/s at most, and a full log needs far more. |
| One more for each answer, and half after a timeout | Small blocks would open it fully in calm times. A burst then puts 29 MB in flight, which is over 30 s at 5 Mbit/s. |
| A window in bytes | A witness knows only a part's digest until it has it. |
| **As many pieces as arrived in the last 500 ms, and 2 more, or 8 while answers are quick** | **Kept.** It doubles with each round trip, queues half a second on any link, and forgets calm times by itself. |

A second peer is asked only for a piece that a later request has overtaken, and that has taken four times as long. While nothing arrives, one piece probes, at intervals that double. At first that limit came from the peers' smoothed paces alone. Those lag when a burst begins, so the overtaking request's own time now counts too.

On a model link, with 300 pieces from three peers, as multiples of the least:

| Link | Time | Bytes | With one peer silent |
| --- | --- | --- | --- |
| 1 Mbit/s, 0 or 200 ms | 1.01 | 1.01 | 1.06 and 1.06 |
| 10 Mbit/s, 0 or 200 ms | 1.00 | 1.00 | 1.05 and 1.03 |
| 100 Mbit/s, 200 ms | 1.06 | 1.00 | 1.33 and 1.00 |

Batches of the log keep their own fetcher, since votes wait for it and its answers are not single pieces. It takes only its waits from the same paces. With a timeout of 5 s for a backlog, a validator at 4 Mbit/s received 1.65 times the log: it asked all three peers, and threw all three answers away. With 30 s, and longer before the third peer, it is 1.37 times a log of half the size, which includes the votes meanwhile.

## What a witness is offered

| Option | Verdict |
| --- | --- |
| Heads on the way, each a bounded step | A witness that was emptied, or whose disk is old, would vouch for a head below one that it once cosigned. Those need a way without steps, and 30d6a837's witnesses would clear their mark at the first step. So steps would be a second mechanism, and would save only memory. |
| Send each copy once, with the first head that needs it | 30d6a837's witnesses keep only the last offer, and would cosign without the copies. It needs a new request. |
| **Only the newest head, with the names of parts instead of blocks** | **Kept.** The offer is a manifest of about 500 bytes a block. No message changes, and the rule for vouching is untouched. |

Validators of both releases agree on a block's parts, and differ only in whether a small block has any. Of `2f + 1`, over `f` are of one release, which is all that a witness needs.

A witness holds one head's parts in memory. Validators stop after 5 s without cosignatures, and offer at most 64 MiB of what is cosigned. After a start they now know the cosignatures of 2 s or 8 blocks before, where it was 4,096 blocks. So the backlog is at most that much of the log, however long the witness was away.

## Results

| Case | Before | Now |
| --- | --- | --- |
| Real programs: 75 MB of claims offered at once, with two witnesses at 10 Mbit/s | Halted for good | The ledger answers after 32 s, so not all of that was logged |
| Real programs: 7 MB at 2 Mbit/s and 200 ms, beside a validator and a witness of 30d6a837 | Not run | 37 s where the link needs 27, and 7.7 MB |
| Real programs: a wiped validator at 10 Mbit/s, with a file of 22 MB | Never returned | 27 s, and 26 MB |
| Real programs: what a witness downloads of 8.6 MB of steady claims | 4 times as much | 9 MB |
| Simulated: a burst of 9.9 MB at 1 Mbit/s, at 0 and 200 ms | Not run | 10.4 MB |
| Simulated: a pause of 4 s, on links of twice the log's rate, at 0 and 200 ms | Not run | 1.11 and 1.16 times the log. 8 s later a claim waits at most 0.12 and 0.87 s. |

The scripts of limits 1 and 3 could not build up their load on the crowded machine that these ran on, so those two rest on the simulation.

## Wrong guesses

- We took a simulated witness that received twice its burst for a fault in the window. The test's client had sent its claims again every 3 s, and the ledger had logged them again.
- We took a snapshot that needed 60 s at 1 Mbit/s for repeated chunks. Only one came twice. The simulation's idle log takes half of such a link.
- We gave a chunk up once every reachable peer had refused it. But a peer counts as reachable for 2 s after its last message, and on a slow link that is often only one peer.

## What is left

- A download that is under way is lost if its validator restarts, or if peers prune its snapshot. Whole files of notes are kept.
- An epoch's file can be checked only as a whole, so each holder's first 2 s are spent on finding the quickest.
- A restore still gets each block from every witness, since over `f` must agree on it. A run of over 128 MiB that only its last block proves final cannot come back that way. The validators then halt, and an export recovers it.
