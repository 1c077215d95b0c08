# What makes a validator's memory grow

## The problem

No run had seen memory level off, and `pace` hid one cause, since its buyers were a fixed set of purses. So we first listed every table that can grow
without bound, or without payment. These figures are arithmetic, for Driftway.

| Table | Bytes each | How many | Paid by | Now |
| --- | ---: | --- | --- | --- |
| Accounts with credit or a memo | 78; 142 with a memo | [The model](linkage_model.py) has 11.5 million users for 2 million online, and 32 to 49 new purses a second. With 2.5 purses each, 3.9 GB | A fee | Archived: 4.6 bytes, or 14 |
| Notes' records, on disk | 25 a note | 270 to 500 GB a year | **Nothing** | A fee |
| Payments' names | 140 a payment | 2 GB a year, if every relay sends its pay on daily | A fee | Archived: 14 bytes |
| Closed batches of gifts | 200 or more | One for each invitation | A fee for each gift | Archived: 9 to 23 bytes |
| Relays that left with held pay | 450 | 0.8 GB a year, if one leaver in ten does | Their receipts | Unchanged |
| Gifts that nobody has taken, and locks | 110; 250 | Until they are taken or closed | A fee each | Unchanged |
| Epochs' summaries and roots | 650 an epoch | 34 MB a year | The calendar | Unchanged (J9) |

Channels, purses' escrow, payments' keys and probers' allowances all have deadlines. Refunds that are owed are bounded by the probers. For the
validator's caches we relied on [the run of 4,200 epochs](bugs/bug-j7-j9-memory.md).

We had guessed that spent purses' remainders were the leak. They are not: a wallet refills a purse that is stranded. It is the users who are offline.

## Where accounts go

Only the chosen design was built.

| Design | Verdict |
| --- | --- |
| Burn small balances, or charge rent | It breaks the promise that credit never expires. |
| Smaller records in memory | Half the bytes at best |
| Names as fingerprints in the nullifiers' files | Every named payment would read every past era's file, so one lost file would stop them all. And a declared loss would forget names. It has no room for a balance. |
| A store sorted by key, with merges and no index | No memory at all, but a new kind of page, merge, proof and backup. It is the next step if the index ever matters. |
| In the idle channels' own runs | A restart can go on without such a run, and would then burn balances. |
| **Runs of their own, like the idle channels'** | Chosen. Checksums, parity, backfill, backups and handovers are the same code. |

**The price is that a balance is no longer in the snapshot.** A file `notes/accounts-…` is as needed as the snapshot is. If every validator and every
backup has lost it, the log halts at the first read of it, and an export is refused, even with a declared loss. Under version 3, losing every copy of `data/notes` cost only notes and idle channels.

- **Paying into an account reads no disk.** Nobody knows before a block whose channels it will expire. So change makes a *partial* account, which is
  added to the archived one on reading. A partial account is never burned as dust before it has been merged.
- **No field says when an account was last used.** Version 3's encoding has no room, and a moving deadline would have had the settling block move
  every relay's record. The sweep sets a bit, and a change clears it.
- **A purse's number can go stale on disk.** It counts only while the purse's record still names that account and has a channel.
- **Reads and expired replays bring nothing back,** or a lying validator could fill the memory from the log.
- **Each run is rewritten after two days,** which bounds the runs at about 48.

Version 3 has no archive, so it is the tests' oracle: `no_answer_shows_what_is_archived` runs random histories under both versions.

## Measured

    tollgate-lab pace --multiple 0.1 --epochs 36 --rules 3

Each row is **one run**, side by side on a machine whose load average was over 200. The ledger was built at opt-level 1, and `pace`'s sources were built
without the rest of the lab. Both rows have the smaller index. About 0.025 GiB is the process's own.

| Mean GiB in hour | 1 | 2 | 3 | 4 | 5 | 6 | From 2 to 6 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Version 3 | 0.140 | 0.208 | 0.228 | 0.232 | 0.236 | 0.240 | 15.3% |
| Version 4 | 0.134 | 0.185 | 0.193 | 0.194 | 0.196 | 0.198 | **7.0%** |

That misses the target of 5%. Over half of it comes by the third hour, since closed channels wait 12 epochs for a disclosure, and that window is
still filling in the second. From then on it grows by 0.9% an hour, against 1.8%. That is the idle channels' index and their purses' records, which fill for two days.

Runs at 0.25 and 1 times Driftway were too slow to finish. After four epochs the three sizes held 0.149, 0.340 and 1.276 GiB, which is a straight line.
On that line the sixth hour takes 1.7 GiB at Driftway, and **8.7 GiB at five times**, against 10.8. That is the ledger alone, so the target of 8 GiB for a
whole validator is missed too. After two days the index and the purses would add 3 GiB (model). The trace abandons a third of its channels, which may be more than life does.

What each change gains by itself, in the sixth hour. The counts are the runs', and the bytes are arithmetic.

| Change | Records in memory, at 0.1 times Driftway | At five times |
| --- | --- | ---: |
| A disclosed probe's channel is not kept for a disclosure | 216,000 fewer channels | 0.8 GiB |
| Channels are swept every 3 epochs, not 6 | 164,000 fewer channels | 0.6 GiB |
| The archive | 80,000 accounts and level, against 289,000 and rising | 0.7 GiB, and 0.05 more each hour |
| An index entry takes 4 bytes, not 8 | 1.7 million entries | 0.5 GiB or more; not run by itself |

The cost is in lookups, which a validator does before it takes the ledger's lock. In `pace` they took 0.8% of a core, against 0.4%, and a read took 25 µs
against 1.8, since half of its reads name an archived purse. The busy share at the peak was 0.033, against 0.036. The files were in memory, so no
disk's latency is in those figures.

One run of `soak --full-load-from 0 --channels-per-s 70 --relays 1600` was stopped after 210 epochs. Each of its purses keeps its change for ever.
The accounts in memory stayed under 100,000, while 1.2 million went to the archive. Resident memory rose from 0.071 GiB in epoch 22 to 0.103,
which is 13 bytes for each further idle channel or archived account. It did not reach the 288 epochs after which runs are rewritten, so only tests have done that.

## Who pays for notes

A withdrawal and a deposit added two records for ever, for no fee.

| Design | Verdict |
| --- | --- |
| A fee on deposits and reclaims | It breaks two promises: an old note comes back whole, and after `collect` every unit can be sent. |
| A fee on every note withdrawn | Version 3's wallets withdraw all that they have, and would be refused for ever. |
| **The fee that opened an account pays for 256 notes, and each further one costs 2 KiB** | Chosen. The fee comes out of what a withdrawal leaves, and an account may owe for 256 more. So no wallet had to change. |

A gigabyte of records now costs at least 40 GB of credit. A user first pays after 64 GiB of the largest notes, and then 0.001%.
An account that its own stake's return opens again gets another 256, which is once a day for each stake.

**A year's disk** at Driftway's peak is 270 GB of notes' records in [the model](purses.md), and 500 GB at the trace's rate. Five times Driftway takes 1.4 to 2.5 TB.
The archive takes 72 bytes a record, or about 5 GB for Driftway's users, and does not grow with time alone.

## What is left

- Closed channels are half of the active table, and payments' keys a seventh of the memory. Sweeping closed channels to disk gains little: the sweep,
  the flush and the recall keep one in memory for 5 of its 7 epochs. A record of 40 bytes, with half an id, would save 0.7 GiB at five times.
  An opening's key need not be kept while its channel is, which would save 0.8.
- A purse with an abandoned channel keeps 48 bytes in memory. Its channels' records on disk could carry its id instead.
- The archive's index still grows by about 25 bytes for each user that there has ever been.
- Nothing has run for two days at full size, or with a cold page cache.
