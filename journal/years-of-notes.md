# Years of notes: why a validator's disk is not under 300 GB

## The problem

At Driftway's peak a validator's disk grew by 6 GB a day of nullifiers, for a year, and by 1.5 GB a day of epochs, for ever. A wiped validator fetched all
of it before it answered, one file at a time from one peer, and one bad page held up a block until its whole file had come again. Memory had been reckoned
to level off at 3.4 GiB, and never seen to. The aim was 300 GB without shortening the year in which a user can come back for its notes.

## The count

The 6 GB is the lab's full form: 1.1 million channels an epoch, each of one note, so 60 billion notes in 53 generations. **Real wallets use more.** They take a channel's
change as notes, one for each unit in its base-4 digits. A light user who leaves 61.8 of 64 MiB gets 11, and later spends 11. The full form sends change to a bank in one transfer, and
so hid this. We have no real traffic, so the truth is somewhere between the two columns.

| Bytes for a channel; a year at peak | 1 note | 11 notes, and a purchase |
| --- | --- | --- |
| Before: 18.6 a record | 37; 2.2 TB | 428; 26 TB |
| **Now**: 12.3 a record, by arithmetic that a test bears out at a million | 25; 1.5 TB | 283; 17 TB |
| With one record for each withdrawal, not each issued note | 25; 1.5 TB | 162; 10 TB |
| The floor: spent notes alone, if 1 good note in a billion may be refused | 3.9; 0.24 TB | 43; 2.6 TB |

A set that errs for 1 stranger in `2^k` takes at least `k` bits a member, and a static one about 1.4 more. Blindness means that nobody can tell which members will never be asked
about. So 300 GB needs one note for each channel, **and** no record of issued notes, **and** some good notes refused. Without that record a seed phrase restores nothing older than it, which is
the user's year. That is why the aim is missed. Founders who want 300 GB at one note a channel can set `redeem_generations` to 7.

**Since then** wallets [round their change up](fewer-notes.md). A channel takes 3.2 to 3.6 notes and one deposit, which is 7.4 to 8.2 records: **5.4 to 6 TB** a year. The floor for that many notes is 0.75 TB, so 300 GB is still out of reach.
With today's records it would take `redeem_generations` of 1.

## What was considered

| Option | Outcome |
| --- | --- |
| Golomb-code each page, and fill it to 96% in place of 87% | **Chosen.** It loses nothing, and a lookup still takes under 1.1 reads (a test). |
| 80 bits for a spent note | Built, at 19.8 bytes a note, and **removed**: see below. |
| 64 bits once a generation is over | Not built. The rule for a match would depend on the time, on disk and in memory alike, and a validator that applied it a block early would fork. |
| Short records of issued notes | No. A validator that lies has the file, and can grind a blinded point that matches, which is a free note. |
| The same, keyed by each validator's own secret | It takes 2^48 online guesses at 3.6 bytes. But no validator could rebuild its file from another's. |
| One record for each withdrawal | Not built. It is the next step for real wallets, and needs their slots to be consecutive. |
| Change as a whole note or nothing, by lot | One note a channel, and fair on average. But a user with 1 GB would now and then lose a sixteenth of it at once. |
| Erasure-code old generations among validators | It halves them at four validators, and makes every validator's execution depend on its peers for good. |

**We were wrong about short nullifiers.** We argued that a collision can only refuse a good note, and counted the cost of a second preimage. But a spender chooses both keys, and so finds a collision of 80 bits in 2^40.
A block's lookup results were keyed by fingerprint, and the last answer won. So a query about the twin, in a later generation, replaced "spent" with "not found": a double spend, and a fork with validators that
still had the note in memory. A review found it before it was in use. "ledger: keep spent notes' fingerprints whole, and let no colliding lookup hide another's answer" restores 120 bits, and keeps the newest answer, since the same
attack had always been open at 2^60. **Still open at 2^60:** two blinded points with one fingerprint are two notes for the price of one.

**Epochs.** Summaries stay for ever (0.2 GB a year as files). Rows stay while they take under 50 GB. A limit in bytes, not in time, means that a small network never prunes anything.
A relay keeps its own rows, and any operator can raise the limit and be an archive.

## Coming back

No link fetches a terabyte in an epoch, so the size had to stop mattering. Each file's digest is now the root of a Merkle tree over its pages' checksums. A page can then be taken from a peer
with a 2 KB proof, and chunks from all peers at once. A wiped validator waits only for the two generations that every spend reads, and for a day of epochs.

    tollgate-lab rejoin --out rejoin

| 200 million notes issued and spent, 4.0 GB, all in the present generation | Answers after | Has everything after |
| --- | --- | --- |
| Away for 5 minutes, so that it needs a snapshot | 79 s | 79 s |
| Away for 1, so that it replays the log and reads pages from peers | 3 s | 299 s |

Both runs had the short nullifiers. The same notes now take 5 GB, and have not been run. One run each, with four validators on 4 cores, 140 ms apart, each sending at 300 Mbit/s, and no other load. It took 0.2 GiB. With another validator then killed, it answered rightly for 1,024 spent notes and 1,024 others.

Two generations at Driftway's peak are 28 to 56 GB at one note a channel, which at the 50 MB/s of that run is 9 to 19 minutes: one epoch or two. With 11 notes it would be hours.

## Memory

    tollgate-lab soak --epochs 320

| Epoch | 60 | 150 | 270 | 295 | 313 | 315 | 317 | 319 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Channels, millions | 12.4 | 30.8 | 43.0 | 52.9 | 52.9 | 52.9 | 52.9 | 52.9 |
| Resident, GiB | 1.03 | 2.73 | 3.53 | 5.12 | 5.12 | 5.51 | 5.68 | 5.68 |

That is the real ledger with the real lifetimes, snapshots and flushes, in one run. Until epoch 285 only the channels that will be abandoned are opened. We took it for level at 5.1 GiB, and then it rose by 0.56, which is
what the channels' hash index takes to double once removals have filled it with tombstones. At a sixteenth of the size it made the same step, and was then level for 275 epochs (0.40 to 0.42 GiB).

So it levels off at 5.7 GiB, and not 3.4. We had reckoned 30 million abandoned channels, and there are 44 if half of them outlive their relay. A validator in the flood holds about 0.7 GiB besides its ledger, so **after two days at peak
it would pass the target of 6 GiB** in a burst. A relay that closed a channel after some idle hours would remove most of that.

## Idle

An idle validator made 6.6 empty blocks a second, each with several syncs and some hundred wakings of threads. Half of its time was the kernel's. Empty blocks are now 500 ms apart unless something waits for them.

| Cores a validator, 30 s on 8 EPYC cores | Before | After |
| --- | --- | --- |
| Ten-minute epochs, one relay | 0.055 | 0.023 |
| The default devnet: 30 s epochs, and 9 probers at work | 0.070 | 0.045 |

A busy machine gave 0.060 and 0.023, and 0.078 and 0.044. The fifth of a core that was first reported, on a slower machine, we did not see. In proportion it would now be an eighth there, not a twentieth.
