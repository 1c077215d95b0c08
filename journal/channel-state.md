# Where channels are kept

## The problem

Every receipt is a random read and write in a table of 4 to 20 million channels. Channels come and go at a
million an epoch, more than a third of them probes that live for minutes. Every validator needs the same
snapshot of it, without stopping for long, and a restart should take seconds.

## The two designs

**QMDB**, Commonware's authenticated store (`any::unordered::fixed`): durable after every block, with a Merkle
root. It had four threads, a 512 MiB cache and staged reads, held channels only, and was given each block's
receipts already reduced to one a channel, for free.

**A table in memory**, made durable by the log and by snapshots. What was timed is the whole real ledger on one
thread, with a snapshot being written during the run.

Both got 3 million receipts in blocks of 20,000, half to any channel and half by Zipf's law. Both were then
opened again from disk, and every total was read back and found right. An idle 8-core AMD EPYC VM; where there
were several runs, the range:

| Channels | Store | µs a receipt | of CPU | Slowest block, ms | Restart, s | Disk, MB | Peak memory, MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 100,000 | table | 0.37 | 0.38 | 19 | 0.01 | 10 | 152 |
| | QMDB | 0.43 | 0.82 | 18 | 0.8 | 167 | 989 |
| 1 million | table | 0.62 | 0.66 | 49 | 0.10 | 67 | 306 |
| | QMDB | 0.52 | 0.97 | 25 | 1.2 | 220 | 1,155 |
| 4 million (3 runs) | table | 0.69-1.03 | 0.80-1.19 | 200-416 | 0.5-0.8 | 256 | 770 |
| | QMDB | 0.58-0.63 | 1.05-1.15 | 21-25 | 2.9-3.2 | 900 | 1,354-1,380 |
| 20 million (2 runs) | table | 1.59-1.76 | 2.17-2.35 | 540-567 | 4.4-5.0 | 1,264 | 3,185 |
| | QMDB | 3.21-4.47 | 7.91-10.28 | 106-136 | 42-45 | 2,988 | 2,437-2,493 |

![Cost and restart time against the number of channels](../docs/images/channel-state.svg)

Memory includes the benchmark's own traffic, about 100 to 300 MB. On a loaded Xeon the order was the same: 1.15-1.39
against 1.00-1.35 µs at 4 million, 2.4 against 6.4 at 20 million, and restarts of 9 s against 65 s.

## The wrong guess

We expected the table to win tenfold: an early trial had put QMDB at 6-9 µs an update. That trial had uniform
traffic and 128-byte values. With skew, staged reads and 32-byte values, **QMDB is the faster of the two at 1 and 4
million channels**, on four threads, and its slowest block is ten times better. It falls behind only when it
outgrows its cache, which a larger cache would put off. Either costs a tenth to a fifth of a signature check.

The table is slower than it looks, too: a lookup is four or five cache misses, and the first block after a snapshot
copies nearly every page.

## Why the table stays

- Restarts are 4 to 10 times faster from 4 million up. That leaves out replaying the log since the snapshot, which
  QMDB does not need; the validator snapshots often enough to bound it.
- The ledger stays a pure function with no I/O. Property tests and seeded simulations run the real thing.
- QMDB's root buys nothing here: reads are certified as outcomes (`certified-outcomes.md`).
- It is marked alpha, with no promise to migrate its format.
- Expiry would need a second, ordered structure beside it.

QMDB was added in 3cf270d, is in its final form in 49061f3, and was removed in d84f94c. To repeat:

    git checkout 49061f3
    cargo run --release --example channel_store -- qmdb --channels 4000000 --dir /var/tmp/store

## The table's shape

| Considered | Why not |
| --- | --- |
| One hash map | Its order differs between validators, so each snapshot needs a sort; growing it stalls for seconds |
| A slab, with a queue of slots for each deadline | A channel closed early leaves a stale entry for two days: 400 MB from probes alone |
| A slab, scanned once an epoch | Simple and quick enough, but holes never give their memory back |
| **A cohort of pages for each deadline, and a sharded index** | Closing moves a record and fills its hole with the cohort's last |

Only the last was built. The same table holds accounts, orders and notes. The index is hashed under each process's own
secret, so ids cannot be ground to collide, and is rebuilt on restart.

## What is not solved

Notes, not channels, set the memory of a network that has run for long: about 60 bytes for each channel opened, for up
to two generations. See [idle-channels](idle-channels.md). Fingerprints of notes are written once and read about once, and
would suit a store on disk far better than channels do.
