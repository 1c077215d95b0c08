# Receipts in the leader's blocks, or in batches that everyone spreads

## The problem

Two million receipts are 208 MB, and every validator needs them all. If they travel inside blocks, one validator's uplink
works at a time, and nothing moves while a block is voted on.

## The two designs

- **Inside blocks** (`11c428d`, removed in `2cb984a`). A validator keeps what it admitted until it leads, and puts up to 4 MB
  in its block. Voters check it during the vote. It needs no second store, no fetching and no expiry.
- **Spread batches** (kept). A validator sends each batch to all at once, and any leader orders digests.

We built the second first, expecting it to win, and added the first as a switch in the same program. So the two share
everything else. We did not try erasure-coded blocks: they spread the leader's load, but still move one block at a time.

## Numbers

`tollgate-lab flood`: 2 million receipts at one instant from 40,000 relays, some with a hundred times as many as others.
Each validator and the load had a machine of 8 cores (EPYC, 2.5 µs a signature). One run each; every receipt was read back.
Receipts a second:

| Between validators | Validators | Inside blocks | Spread |
| --- | --- | --- | --- |
| Same room, before the work below | 4 | 388,000 | 366,000 |
| Same room | 4 | 309,000 | 457,000-632,000 (5 runs) |
| 80 ms | 4 | 80,000 | 410,000 |
| 80 ms | 7 | 33,000 | 449,000 |
| 200 ms | 4 | about 20,000* | 149,000 |
| 80 ms, 100 Mbit/s each; 500,000 receipts | 4 | 10,400 with 1 MB blocks, 14,200 with 2 MB | 57,000 |

\* From the validators' counters: the run was cut off while reading back.

In one room our guess was wrong, and the simple design was at first the faster. With any distance it loses, in two ways.
A block of 4 MB every two trips of 200 ms cannot pass 90,000 a second. And a slow answer makes each relay ask other
validators too, none of whom can know that another has the same claims waiting: the log carried each three times over.
That second loss could be cut by gossiping digests, which is half of the other design.

Spreading also means that a transaction gets in with the next block, whoever leads, instead of waiting for one validator's
turn; and that a block stays small, so no leader times out for having a slow link.

## From 4.9 times bare verification to under 3

The first flood on separate machines cost 13.1 µs a receipt against 2.7 for the signature alone. We expected HTTP and
allocation. The counters said otherwise: 78,000 transactions had been executed where 41,800 were sent.

| Change | µs a receipt | Times bare |
| --- | --- | --- |
| At first | 13.1 | 4.9 |
| A transaction waits if a peer's batch already holds it, and a fresh acknowledgement is reused (`186f9a0`); lookups are prefetched; encodings are sized exactly | 9.0 | 3.7 |
| A relay's own signature is checked with its batch; relays wait twice as long before each further validator | 7.2 | 2.8 |
| Claims are signed by digest | 7.1, 7.0, 6.5 | 2.9, 2.4, 2.4 |

Telling glibc to keep its memory (7.9) and to use huge pages (7.1) made no difference that we could tell from noise, so we
kept it, [wrongly](allocator.md). About half of what remains is signatures, a quarter the kernel, and the rest the ledger, HTTP and copies.
Across 80 ms the cost is back at 10-11 µs: a batch takes longer to arrive than a relay waits, so more is carried twice.

## The bug that mattered most

At first a voter checked only that it *had* a block's batches, and signatures were checked on the side. A validator that
spread 2 MB of forged notes each time it led, at two pairings for 150 bytes, took every core of the others and **stopped
settlement for good** (`scenarios/forger.toml`). We had bounded a liar's bytes and not its work.

Now a batch is *sound* only if an honest validator could have made it: bounded in estimated work, with no transaction that
would have been refused. Nobody says that it holds a batch, names it or votes for it before finding it sound, and an unsound one
gets its origin ignored for a minute (`25c8802`). The same attack then left a payout wait of 2.1 s, at 16% of the cores.

## What one validator can ask of the others

| It can have them | Up to |
| --- | --- |
| Check and execute a block | 1,024 different batches that weigh 16 MiB. A batch weighs its length, or that of as many receipts as are the same work. At most 1 MiB may have been executed before. |
| Fetch a block's batches | 16 requests, sent at once. A batch that is not what the block says is never written. |
| Keep batches in memory | 48 MiB, in 1,536 batches |
| Write batches that are never executed | 128 MiB, and then 256 KiB a second |
| Tell everyone that they hold its batches | 2,048 digests a second |
| Write batches while they are catching up | 256 MiB that are not yet executed, and 256 KiB for each second of log that they execute |
| Read their disks for it | 48 requests at a time, of about 3 MiB at most, and 32 MiB a second. That is for batches, and as much again for files. An answer counts for at least 16 KiB. |
| Send it old blocks | 16 MiB a second |
| Look up and sign notes or statements | 3 requests of each kind at a time |
| Check its offers of key shares | 2 a second, and a member's share of one core |
| Put off pruning | 6 more snapshots, and the log since |
| Wait for rows that it alone says it has | 2 s an epoch, or 72 s for 4 epochs at once and then no more in that round |
| Leave a transaction to its batch, and not seal their own | Once, for `n + 8` blocks, or for twice as long as their own batches have lately waited |

## What is left

- At 200 ms the windows bind (2 MiB unspread and 8 MiB unexecuted for each validator; both were later doubled, see `peak.md`), and the flood runs at 149,000-188,000 a
  second. That is three times Driftway's peak, so we left them: larger ones would lengthen the queue on slow links.
- Four uplinks of 100 Mbit/s could spread 160,000 receipts a second, and we reach 57,000. We suspect copies again, and did not
  count them.
- The flood's relays send one transaction at a time, where real ones keep sixteen in flight. When the flood is over before the
  biggest has sent its last, that one is paid in the next epoch. Waiting for it always would let any relay hold every epoch open,
  so validators wait only after real congestion. It still happened in one run on separate machines, with 20 million channels,
  and in every run with everything on one machine. We guessed that one validator's word was being ignored after the cutoff had
  moved, changed that, saw no difference, and left it as it was. The next guess, untested, is that the busy load generator takes
  longer to send a relay's next transaction than the 800 ms that validators wait.
- On one Xeon shared by all four validators and the load, a receipt costs 14.2-14.4 µs, which is 3.01 times bare: a miss. A tenth
  of it is threads waking each other. Six runtime threads instead of 32 (14.4) and the allocator's settings (14.7) did not help.
- Catching up with large fetches is reasoned, and tested only with small logs. We did not time it under Driftway's load.
