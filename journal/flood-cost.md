# Where a receipt's cost goes

## The problem

The flood had cost 7 µs a receipt on five machines of 8 cores, and later 11 to 14.5: up to 4.6 times bare verification, against a target of 2.5.

## What we measured

    tollgate-lab flood --channels 2000000 --relays 40000 --out flood

Five machines of 8 EPYC cores, one run each, with one validator under `perf`. Bare verification took 3.1 µs.

| µs a receipt | 40,000 relays | 2,000 relays |
| --- | --- | --- |
| **All** | **10.7 (3.4 times)** | **7.9 (2.5 times)** |
| Signatures | 4.7 | 3.8 |
| The kernel: mostly switching and waking threads | 2.0 | 1.4 |
| Copying, and the rest of libc | 0.6 | 0.3 |
| HTTP, TLS and Tokio | 0.8 | |
| BLAKE3; the ledger | 0.4; 0.4 | |

- **A quarter is paid for each relay, not each receipt:** 150 µs on every validator. A relay asks a second validator after 0.6 s, and the backlog lasts 4 s, so most requests reach several. That is also the part which
  TLS and the timing of connections have made dearer since the run of 7 µs. We did not run that build again, so this is an inference.
- **Signatures cost 1.5 times the yardstick** in place. The log carried 11% more transactions than were made, since two validators sealed the same one. The yardstick is the best of 30 runs on an idle machine.
- **Fresh memory is dear in a virtual machine.** With everything on one new machine, clearing pages took 9% of the time. In a machine that had run before it took under 1%. That may be some of the spread between 11 and 14.5.

## What was tried

Huge pages for all of jemalloc changed nothing: 9,840 samples against 9,940. The executor no longer copies each block's receipts, which is too small a gain to measure here. The target was still missed, which led to [a second attempt](#second-attempt-carry-less-twice-and-check-less).

| Not built | Why |
| --- | --- |
| Checking a batch on only `f + 1` validators, and believing them | It would halve the signatures at four validators, to about 2.7 times in all. But the others must wait for their word, which adds a trip to every payout and cuts the rate over long distances. CPU is not what limits either. |
| Asking the second validator later | The 0.6 s is what gets a claim past a lying validator within the grace. |

## Second attempt: carry less twice, and check less

We had counted repeated *transactions*, and found 11%. A counter of *receipts* found 25 to 48% in a quarter-size flood on 8 cores, because the largest claims wait longest and so go to the most validators.

| Change; a quarter-size flood, one run each | Receipts logged twice | Kept |
| --- | --- | --- |
| None (4 runs) | 25 to 49% | |
| Each validator serves its queue in a different random order | 38%; 57% with a wider spread | No. We had been sure that equal orders were the cause. |
| Relays wait 4 times as long before each further validator, not 2 | 26% | No: within the noise. |
| **Rely on a batch that peers have checked**, even while it waits to be checked here | 13% | Yes. A validator that was behind had sealed all of it again after 1 s. |
| And **leave out what a peer sealed during the check** (with 2 sealing threads) | 5% | Yes, with 8 threads |
| The public port on 2 threads of its own (full size) | 27% | No. It was slower, and made [the crowd](newcomers.md) worse too. |

Signatures were then most of what was left, so they are now shared out. While the log is busy, a batch's digest picks who checks its receipts. They *vouch* for it, and the rest take their word.
We built it for `f + 1` vouchers first, and replaced that in "validator: take only a quorum's word for a batch's receipts, so that f + 1 liars can forge none".

| 32 EPYC cores without IFMA, in turns; 23.5 µs a signature | µs a receipt | Times bare | Saved a second |
| --- | --- | --- | --- |
| The start of this work | 61.5, 58.9, 60.3 | 2.6, 2.5, 2.6 | 112,000, 129,000, 125,000 |
| `f + 1` vouch | 40.9, 38.4, 39.6 | 1.7, 1.6, 1.7 | 179,000, 191,000, 180,000 |
| **A quorum vouches** | 50.7, 47.4, 50.8 | 2.1, 2.0, 2.2 | 145,000, 160,000, 143,000 |
| The same a little later, in turns with `baseline` | 46.5, 41.4, 48.1 | 2.0, 1.8, 2.1 | 160,000, 181,000, 158,000 |
| `baseline` | 86.3, 80.6, 86.7 | 3.7, 3.4, 3.7 | 82,000, 90,000, 82,000 |

`f + 1` is a fifth cheaper, and is sound while fewer than a third lie. But two liars among four could then have forged receipts saved, and so empty their own relays' channels, which they cannot do today. A quorum can forge certificates anyway, so taking
its word gives nothing away. We chose that. It saves `f / n` of the checking, and nothing while one of four validators is down.

A review then found that a checker could vouch for junk, and so be waited for on every batch for ever. One that is late is now passed over for 10 s. All other runs here are from before that change. It gives back some of the gain, probably because honest checkers are late too when the cores are full:

| The same cores, in turns | µs a receipt | Times bare | Saved a second |
| --- | --- | --- | --- |
| The start of this work | 61.7, 64.8, 64.9 | 2.5, 2.8, 2.7 | 117,000, 113,000, 116,000 |
| **Now** | 55.9, 55.1, 52.6 | 2.4, 2.3, 2.2 | 127,000, 130,000, 143,000 |

| A machine for each validator, with IFMA; one run each | Vouchers | µs a receipt; bare | Saved a second | Logged twice |
| --- | --- | --- | --- | --- |
| 4 of 8 cores, the start of this work | | 14.6; 4.7 | 426,000 | |
| The same, with only the reliance on peers' checks | | 15.7; 3.5 | 367,000 | 14% |
| 4 of 8 cores | `f + 1` | 11.0; 4.9 | 400,000 | 16% |
| 4 of 8 cores | A quorum | 10.0; 3.4 | 507,000 | 11% |
| 4 of 8 cores, 80 ms apart | `f + 1` | 10.2; 3.4 | 485,000 | 20% |
| 16 of 4 cores, 80 ms apart | `f + 1` | 15.7; 5.1 | 162,000 | 87% |

These hosts were crowded, and bare verification read from 3.4 to 7.0 µs on them, so only large differences mean anything. None of these runs left out what a peer had sealed meanwhile. Two runs at 200 ms, with 4 and 16 validators, were stopped
before they had read their channels back. They had logged 23% and 92% twice.

**With IFMA the target of 2.5 is not shown**, and a million a second is far off. In those profiles the kernel, mostly waking threads, now takes more than signatures do. With 16 validators the repeats are the first thing to remove.

On the 32 cores without IFMA, once each: 30 million receipts on 4 million channels were saved at 272,000 a second, in 3.0 GiB, and the longest wait for a payout was 137 s. Four validators 200 ms apart saved 136,000 a second.

## Third attempt: a faster library without IFMA

We sampled every process ten times a second during the backlog, on the 32 EPYC cores without IFMA. In three runs the validators took 28.5 to 29.2 cores, the generator 1.9 to 2.4, and 0.8 to 1.0 were idle.
So nothing waits: only less work for each receipt can help. We had no profile on that machine. With IFMA, signatures are 44% of a validator's time and the rest takes about 5.5 µs, so without it they should be about 4/5.

Commonware has vector arithmetic only for IFMA and NEON. `ed25519-zebra`, which [our tests already hold it to](ed25519.md), has it for AVX2. So other processors now use zebra, and no rule about who checks what has changed.

| In turns, three runs each | Bare, µs | µs a receipt | Times bare | Saved a second | Idle cores |
| --- | --- | --- | --- | --- | --- |
| Commonware's portable arithmetic | 23.4 | 56.2, 50.1, 50.4 | 2.4, 2.1, 2.2 | 124,000, 153,000, 151,000 | 0.6 to 1.9 |
| **Zebra** | 17.6 | 35.2, 33.5, 35.4 | 2.0, 1.9, 2.0 | **197,000**, 214,000, **199,000** | 2.3 to 2.9 |

**Two of the three still miss 200,000.** We had guessed 14 µs for zebra. Hosts differ by as much as the miss: on another, six runs with the old library gave 152,000 to 182,000.

On a Xeon with IFMA, one run of the old build on 10 cores of a very busy machine saved 141,000 a second, at 2.15 times 4.7 µs. We have no run on a quiet one.

| Not built | Why |
| --- | --- |
| Taking the word of `f + 1` | As before, it lets two liars among four forge receipts. |
| Waiting longer for vouchers while the cores are full | It might win back the eighth that passing over costs. But it is the wait that bounds what a lying checker can do. |
| Decompressing points four at a time with AVX2 | By our count that is half of what is left, but it would be our own field arithmetic, on which validators must agree. |
