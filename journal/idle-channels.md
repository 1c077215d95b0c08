# Idle channels on disk

## The problem

At five times Driftway the ledger levels off at 265 million channels, of which 20 million are in use. That was 28 GiB. A snapshot was due every 512 MiB of log, or 15 times an epoch, and each rewrote all of them.

## Where they go

Only the chosen design was built. The others' figures are computed for 245 million idle channels.

| Design | Memory | An unknown id | Each record is written | Verdict |
| --- | ---: | --- | --- | --- |
| Segments sorted by id and merged, as the nullifiers' are | None | 8 reads | 8 times, and again by deadline | No |
| A file for each deadline, with a filter | 0.6 GB | 288 probes | Once | No. Channels of one deadline go idle at different times, so it takes 1,400 files, or merging. |
| A key-value store from a library | Its cache | 1 read | About 10 times | No. Its files differ between validators, so no page could be certified, or read from a peer. |
| **A run each hour, in order of deadline, with an index in memory** | 1.1 GB | 48 probes, and 1 read in 60 | Once | Chosen |

The runs are segments of [the nullifiers' store](../docs/design/validators.md#storage), with other pages. So checksums, parity, proofs of pages, backfill, scrubbing and the handover at a restart are the same code.

Three choices keep outcomes independent of when a validator flushes:

- **Being idle is state, and being on disk is not.** The sweep runs in blocks. A run stays in memory until its file is durable and indexed, whenever that is.
- **A record that is taken back is one bit.** Relays close most abandoned channels when they expire, so a set of ids would have been as large as the table that we were emptying.
- **A channel is recalled during its last epoch.** We first meant to expire channels from disk. But nobody knows before a block whether it settles an epoch, so either every block of a grace reads ahead, or refunds are a block late. With recall, the code that expires channels did not change.

Only a change wakes a channel. If reads or replays did, a lying validator could bring them all back from the log. Admission must still tell a replay from a new claim, so it reads up to 4 idle channels of a transaction.

## Snapshots

We expected to write only the pages that had changed. But 50,000 claims a second touch all 20,000 pages of active channels within seconds, so that would save nothing. The log is the only compact record of those changes.
So a snapshot now waits for 4 times its own size of log, as Raft's paper advises. At the target that is 2 an epoch. A restart then replays up to 7 GB, for about a minute.

## Measured

    tollgate-lab soak --epochs 100 --channels-per-s 500 --abandon-one-in 1 --full-load-from 999

Every channel is abandoned. Each run had 16 cores of an EPYC machine and was stopped after 150 s, old and new in turns, three times each. The files were in the page cache.

| At 13.5 million channels, unless noted | Before | After |
| --- | ---: | ---: |
| Peak memory | 1.13 to 1.14 GiB | 0.53 to 0.54 GiB |
| The same at 9 million | 0.85 to 0.86 GiB | 0.52 GiB |
| Growth for each further channel | 66 B or more | 3 to 5 B |
| A snapshot | 0.82 GiB (computed), and rising | 0.14 to 0.22 GiB, level |
| Written once, for each idle channel | | 66 B, of which 64 are the record |
| Epochs done in 150 s | 49 to 51 | 45 to 50 |
| The longest block, which expires nothing | Not measured | 75 to 98 ms |

## At the target, computed

| | Before | After |
| --- | ---: | ---: |
| Channels in memory: 20 million in use, and 13 million not yet swept or flushed | 21 GiB | 2.5 GiB |
| The index and the bits | | 1.1 GiB |
| Snapshots and runs written in an epoch, without accounts | 255 GB | 4 GB |

## The ledger's memory at Driftway's peak

| Record | Bytes, with its index | Kept | Count at that load |
| --- | --- | --- | --- |
| A channel that its user abandoned (1 in 5) | 82 to 93 for 1 to 2 hours; then 5, and 75 on disk | Until it expires, or a day more if its relay has left | 44 million |
| Any other channel | 82 to 93 | While in use, and 7 epochs more | 9 million |
| A purse, or an account with a memo | 120 to 160 | While it has credit or a channel; a memo for ever | One or two for each user |
| A payment's key | 38 to 49 | Until it expires | 4 million |
| A nullifier | 26 to 37 | Up to 1.5 epochs, and then on disk | 600,000 |

## What is left

- Nothing has run at 265 million, nor with a cold page cache. A start reads all 16 GB of runs, and until then a block that names an unknown channel waits.
- A block that names many idle channels waits for that many reads. The price of reading a channel is still that of one in memory.
- These figures are for a record of 64 bytes. A channel has since gained its payer, and takes 72.
