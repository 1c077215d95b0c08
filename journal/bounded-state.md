# Memory that holds for ever

## The problem

At Driftway's load a validator grew by 0.7 GiB an epoch, and we could explain under half of it. The explained half was bad enough.
A million channels are opened each epoch, and each leaves two fingerprints, of its note's issue and of its spending. Kept for two
week-long generations they come to 120 GB. Shorter generations were no way out: a wallet that stays off for a generation lost its notes,
so they had to last *longer*.

## What was considered for notes

| Design | Why not |
| --- | --- |
| Generations that turn by count | At Driftway a note would last two hours, and anyone could hasten that by churning notes for free |
| Eight-byte fingerprints, compressed | 2 GB holds a day |
| A filter alone | Each false positive destroys somebody's note, and two weeks still take 17 GB |
| A Merkle root of each old spent set, and proofs of absence | Late spends need a set of their own, which is as large |
| Short series of notes, a file each | One read a lookup, but a note would hide only among those of its hour |
| An embedded database | Its files differ between validators, so a newcomer could not check them piece by piece |
| **Sorted files that snapshots certify** | |

These figures are arithmetic. Only the last design was built.

## The register

**The ledger stays pure.** Which marks a block can need follows from its transactions, so the validator looks them up first and passes
the answers in. If one is missing the ledger panics, since to guess "not spent" would print money. Every test of the ledger runs a second copy
that files its marks each epoch, and the two must agree on every checkpoint.

**Filing is a snapshot's job.** All validators snapshot at the same block, in the background, and certify the result. So the files need no
agreement of their own, and no block waits for a merge: the ledger drops its copy whenever the file is there.

**No index.** A year at Driftway is 2 TB. A Bloom filter for it would not fit in memory, and even a key for each page takes 4 GB. But
fingerprints are uniform, so the value gives the page. That costs a sixth more disk.

Three traps turned up in the design:

- Once marks outlive the check against issuing a note twice, a stranger can pay for somebody's old blinded note again in the smallest size,
  and a restored wallet would be given that. So a request to the mint now names the note's generation.
- A query of 1,024 notes used to cost a third of a millisecond, and could now cost 60,000 reads. Looking them up while the batch is *checked*
  makes the sender wait for that, and not the executor.
- A peer can make valid checksums for false pages. A fetched file has another name until its digest is known to be the certified one.

## The other half was the allocator

In a run at 40% of Driftway, glibc's own count said that each validator was using 0.61 GB. They held 0.98 and 1.02 GB, and one that had
caught up after a kill held 1.56. There is a heap for nearly every thread, and snapshots, settlements and bursts land on any thread.

We then gave the validators of one run of `long-day.toml` different allocators. By glibc's count, 290 MB were in use at the end.

| MiB held | Epoch 2 | 10 | 19 |
| --- | --- | --- | --- |
| glibc, trimmed every ten seconds | 338 | 575 | 646 |
| **The same, with four heaps** | 262 | 376 | 411 |
| jemalloc | 278 | 419 | 416 |

Trimming alone was our first guess, and was not enough. We chose few heaps (8b617ce), since jemalloc would be in the relay too, which had 3 MiB
to spare when idle. Then jemalloc proved a fifth cheaper in the flood, and replaced both (636c4d0).

## Closed channels

They were kept for 24 epochs, which is 1.7 GB. They serve a relay whose acknowledgement was lost, and a seat that names a probe late.
An hour is enough for those, so it is 6 now. Dropping them at once would be safe against replays, since a channel's note cannot be spent
again, but such a relay would book as refused what was saved.

## What is not solved

- Channels that users abandon stay until they expire, a day later. In the lab's model that is 200,000 an epoch, so memory still rises by about
  15 MB an epoch for the first day or two. Relays could close idle channels, at the price of another opening fee for whoever comes back.
- The disk grows by 6 GB a day at Driftway's peak load, for a year, and by more where wallets take their change as many small notes, which the lab's do not. A wiped validator must fetch all of it before it answers.
- The register has been run with millions of marks, not billions. A generation's last merge would write 38 GB, and hold up that snapshot.
