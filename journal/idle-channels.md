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

The runs are segments of [the nullifiers' store](../docs/validator.md#the-nullifier-store), with other pages. So checksums, parity, proofs of pages, backfill, scrubbing and the handover at a restart are the same code.

Three choices keep outcomes independent of when a validator flushes:

- **Being idle is state, and being on disk is not.** The sweep runs in blocks. A run stays in memory until its file is durable and indexed, whenever that is.
- **A record that is taken back is one bit.** Relays close most abandoned channels when they expire, so a set of ids would have been as large as the table that we were emptying.
- **A channel is recalled during its last epoch.** We first meant to expire channels from disk. But nobody knows before a block whether it settles an epoch, so either every block of a grace reads ahead, or refunds are a block late. With recall, the code that expires channels did not change.

Only a change wakes a channel. If reads or replays did, a lying validator could bring them all back from the log. Admission must still tell a replay from a new claim, so it reads up to 4 idle channels of a transaction.

## Snapshots

We expected to write only the pages that had changed. But 50,000 claims a second touch all 20,000 pages of active channels within seconds, so that would save nothing. The log is the only compact record of those changes.
So a snapshot now waits for 4 times its own size of log, as Raft's paper advises. At the target that is 2 an epoch. A restart then replays up to 7 GB, for about a minute.
