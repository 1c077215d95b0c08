# Leaving the ledger only the applying

At five times Driftway `pace` was 1.27 busy, and `solo` had never run there. The executor did everything in series, under the ledger's lock, on threads
that were the equals of those that check signatures. Each parallel step started new threads.

Every figure here is a run on a 32-core EPYC guest whose load average was 150 to 670. An opening took 17 µs there, against 7 on a quieter Xeon.
So compare only figures that were measured together. No outcome or root has changed.

## What changed, and what each part gains

| Change | Gain by itself |
| --- | --- |
| **One search for a block's channels** (`Ledger::locate`). It runs on several threads, in short loops that overlap cache misses. It gives both the hints and the channels that may be on disk, and a claim finds its relay's total through its hint. | `pace`, below: from 1.81 busy to 0.71. `pace` has none of the next four changes. |
| **Three pools** (`engine/src/pools.rs`). The ledger has a Rayon pool that persists. Checks and chores run at niceness 5, and the mint and the directory's pairings at 10. | Not measured alone. An earlier study of the ledger beside 8 checking threads settled after 6.7 s among equals, and 1.3 s with them at 19. |
| **Three stages.** A block is prepared under the read lock, applied under the write lock, and its senders are charged and its memory freed beside the next block. | Not measured alone. Charging was 0.03 of a core in the profile below. |
| **Published stakes** (`execution/bonds.rs`). Heartbeats, the directory and charges no longer take the ledger's lock. | Not measured alone. The directory used to hold up the block after each settlement while it listed every bond. |
| **Execution says which claims were new.** In a grace they used to be looked up beforehand, under the write lock. | That search was 750 of the ledger pool's 3,870 samples in one profile. |
| **The settling block's searches** for payees and probes' channels use the same short loops. | Within the noise. With 100,000 relays, two settling blocks took 243 and 133 ms before, and 159 and 125 ms after. |
| **The log's signatures get at most 8 threads,** and a validator's other blocking work 32. | The first cap was not enough: a 2-minute halt still took a validator from 31 threads to 194, nearly all in Tokio's blocking pool. The second was added for that, and the halt has not been run again. |

## `pace` at five times Driftway

One run of each, all three at once, on two cores each. Each took 10 to 13 minutes, so they were not repeated.

| | Before | After | After, with `thp:always` |
| --- | ---: | ---: | ---: |
| Busy at the peak (target 0.5) | 1.81 | **0.71** | 0.77 |
| Of that, lookups | 0.98 | 0.20 | 0.21 |
| Busy over the epoch | 0.52 | 0.39 | 0.31 |
| A receipt in mid-epoch, µs | 5.7 | 2.5 | 2.0 |
| Settled after, s | 12.2 | 1.77 | 1.76 |
| The settling block, s | 0.59 | 0.77 | 0.76 |
| Memory, GiB | 4.17 | 4.13 | 4.23 |

The target is missed. The lookups now include the hints, which the first column counts as execution. The settling block was slower in this run. It opens
200,000 accounts, since the lab's relays have none before their first pay, and neither version prefetches for that.

## `solo`

**No run met the target, and none shows what a quiet machine would do.** Other programs shared the cores. The replays are 15 s long (20 s in the first row),
with 31 validators and 7 witnesses 200 ms apart. Each row is one run, and no claim was lost or counted twice in any.

| Validator | Load | Cores given; used at the peak | Load average | Paid after | CPU a receipt | Note |
| --- | --- | --- | ---: | ---: | ---: | --- |
| Before | 5 times | 4; 3.1 | 150 | 56 s | 29 µs | Void: the stand-in was late. No mint, and the witness fetched only 4 MiB a round trip. |
| After, but for the new claims | 5 times | 5; 4.1 | 200 | **14 s** | 23 µs | At raised priority. Its withdrawals were refused, so the mint did nothing. |
| After | 5 times | 8; 2.9 | 670 | 34 s | 26 µs | Void: the stand-in was 2 s late. |
| After | Twice Driftway's traffic | 3; 1.3 | 300 | 26 s | 21 µs | Void: the log was ready late. |
| After | The same | 4; 0.8 | 310 | 35 s | 23 µs | Void: the stand-in got 1.6 of its 8 cores. |
| Before, by `--program` | The same | 4; 0.9 | 250 | 57 s | 29 µs | Void: the stand-in was 0.7 s late. |

The three slow rows marked "After" also have that day's shedding and witnesses' prefetching, and the mint. The validator used little of its cores in them.
The old validator did worse under the same stand-in, so the cause is probably the crowded cores, or else the stand-in's mint. No multiple is known to hold.

### Where the time goes at five times

This is 8 s round the epoch's end, in the second run above, in cores.

| Threads | Cores | Most of it |
| --- | ---: | --- |
| Checks and chores | 2.2 | Ed25519, page faults, and scoring the epoch |
| Tokio's | 1.35 | Hashing each transaction under the pool's lock, copying, wake-ups, the pool's tables, sealing witnesses' copies |
| The ledger's pool | 0.48 | Cache misses: 0.06 to find channels, and 0.11 to prefetch them, their purses and their relays |
| jemalloc's | 0.10 | Returning pages. Faulting them in again costs the others about 0.2. |

So the ledger is no longer what binds, and **partitioning by relay was not built**. A receipt still takes five cache misses. They cost about 0.6 µs together
here, against a roofline of 0.15 µs. We take the difference to be nested page walks on a crowded host, and have not shown it.

## Options that were not taken

- **Huge pages.** They did nothing for the peak. The machine's memory was so fragmented that only a third of the heap got them, so try again on a quiet one.
- **Niceness 19.** It is relative to every program in the same scheduling group, so any busy neighbour would stop a validator from voting. 5 leaves a third of a share.
- **Rayon for the low pools.** A thread that waits for a parallel step takes up other jobs, so a chore could end behind a long one. They are Tokio's blocking pools.
- **Hints when a batch is checked.** A thread of low priority would then hold the lock that the ledger waits for.
- **The outcomes' tree after the block.** Its root is in the checkpoint, which is state. It was 3% of the ledger's pool.
- **Replies and the pool's removals after the block is acknowledged.** A leader would name the executed batches again, and parked copies would be queued again.
- **A published view for admission.** It reads channels, of which there are 29 million. So it still waits while a block is applied, though no longer while it is charged.
- **Payouts before the settling block is final.** That needs a second copy of the relays' entries and stakes, or an undo log. It would save the block's whole time: 0.12 s at Driftway.

## What we guessed wrong

- That `solo` could be run again and again. At five times its setup takes 12 minutes and its replay one, so `--keep` now saves the setup.
- That withdrawals would just work there. Their nonces belong to the restarted log, and they made the stand-in's batches too costly to be valid.
- That the stand-in could guess a batch's weight. Five of its full blocks in a row were refused. It now uses the validator's rule.

## Leads

1. Run `solo` at 1 time and at five, with 8 quiet cores for the validator and 4 for the stand-in. Alternate with the last release by `--program`.
2. `Mempool::receive` decodes each batch to weigh it, and hashes its transactions under the pool's lock. The check then does both again.
3. In a grace, each peer's word makes `batches_with_claims` walk every open request. That was 3% of an overloaded validator.
4. Openings and closes get no prefetching. Openings are about two fifths of the ledger's mean load.
5. `solo` still checks no spent notes, since nobody has the mint's key to sign them beforehand.
