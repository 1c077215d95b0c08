# Checking in rounds, and backups

## The problem

With 31 validators on machines of their own, a flood cost 5.7 times bare verification and logged 55% of its receipts twice. Under ordinary load a batch held 2.3 notes, each note cost 860 µs, and 44% of a validator's
time went to wake-ups, sockets and consensus. The mint could not carry half of Driftway's openings, and nobody knew why.

Reading the code showed one cause for most of that. Everything was done once for each batch: a pairing, a thread, a sync, and two messages from every validator to every other. There were up to `150 n` batches a second.

## The roofline

For each receipt on each validator, with IFMA. The figures other than bare verification are estimates from profiles.

| | µs |
| --- | ---: |
| Bare verification | 3.5 |
| The share that a validator must check, 21 of 31, in place | 2.9 |
| The ledger: a cache miss or two | 0.6 |
| 113 bytes received, sent, hashed three times and written | 0.9 |
| Requests, of which it sees a 31st | 0.2 |
| **Floor with a quorum checking** | **4.6, or 1.3 times** |

Eight cores would then save 1.7 million a second. Two things bind sooner. A block weighs at most 16 MiB, and comes once a round trip, which is about 700,000 receipts a second at 200 ms. And a million a second is 0.9 Gbit/s each way.

## What was built

| Change | Where |
| --- | --- |
| Batches that are not full are sealed every 20 to 100 ms, by the number of transactions in the pool. An epoch's last claims keep the quickest pace. | `mempool/pace.rs` |
| All origins' waiting batches are checked together. Origins label batches with forged receipts, and those are checked apart. | `mempool/checking.rs`, `unchecked.rs` |
| Syncs and `Held` messages go in rounds. `Held` carries the vouches, which had a message each. | `mempool/dissemination.rs` |
| A vouch covers every signature, notes included. A late checker is replaced by one validator, where it used to be replaced by all `f`. | `mempool/vouching.rs` |
| A hedged request is marked as a backup, and a validator with a backlog holds it. | `admission/backups.rs`, `uplink.rs` |

They were measured together. The crowd has no receipts and vouched for nothing, so its gain is that of the first three. In the flood, batches are nearly full anyway, so the change is that of the last two.

## Designs that were not built

| Design | Why not |
| --- | --- |
| Checking by `f + 1` | It is sound under the trust model, and would save 1.4 µs. But `f + 1` liars can only stop the ledger today, and could then print money. The floor with a quorum is already under the target. |
| Validators tell each other what they have queued | We had designed this first, since it needs nothing from senders. But the word travels on the same connection as the batches, behind up to 4 MiB of them, so it is late exactly when they are. It also needs a tie-break, and a bound on what a liar may reserve. Only the sender knows for certain whom it asked first. |
| An owner for each transaction, by its digest | It adds a trip to every claim, and a timeout for lying owners |
| A pace that follows each validator's own arrivals | Among 31, each sees too few to notice that the network is busy |
| A fixed 200 ms between batches | A lone user's five steps to a first byte would take half a second longer for nothing |

## Measurements

All on 32 EPYC cores without IFMA, where bare verification takes 17.5 µs, with each of 31 validators pinned to one core, 200 ms apart. A slow signature flatters the ratio: what is not signatures is about 14 µs here,
so **twice bare with IFMA is not shown**. Old and new ran in turns, and no run broke a promise.

| `flood --channels 400000 --relays 8000` | Before | After |
| --- | --- | --- |
| µs a receipt | 41.5, 42.1, 37.5 | 28.4, 31.4, 26.7 |
| Times bare | 2.3, 2.4, 2.1 | **1.6, 1.8, 1.5** |
| Logged twice | 22%, 18%, 19% | **2.2%, 0.3%, 0** |
| Saved a second | 25,500, 24,600, 26,900 | 33,800, 29,300, 35,900 |
| Batches not checked, of a possible 32% | 9%, 5%, 7% | 22%, 22%, 23% |
| Written over kept | 1.9, 2.0, 1.9 | 1.2, 2.0, 1.2 |

| One run each | Before | After |
| --- | --- | --- |
| 4 validators on all the cores, 2 million receipts | 197,000 a second, at 1.9 times; 2.5% twice | 241,000, at 1.5 times; none twice |
| 31, `crowd --newcomers-per-s 40 --regulars-per-s 100`: a first byte, and a regular's channel, at 95% | 14.9 s; 5.1 s | 8.5 s; 2.2 s |
| The same: notes a second; cores; written over kept | 494; 0.93; 10 | 594; 0.83; 6 |

With IFMA we have only 7 validators on 4 cores of a very busy Xeon: 13.1 and 13.9 µs, or 1.9 and 2.2 times, with 0.4% and 2.8% logged twice. The first was before the fixes below.

On those cores, 4 validators opened 60 channels a second (`crowd --newcomers-per-s 0`) for 7.2, 7.3 and 7.2 ms each, against 8.4, 9.5 and 8.6. An opening took 1.77 to 1.81 s at the median, against 1.67 to 1.90.
That older build also lacked other changes to consensus and the directory. Batches were still only 1 kB, and the validators wrote 15 to 20 times what they kept. Driftway's own load was not run.

## Wrong guesses

- **Holding backups made repeats worse at first:** 21%, against 10% before, in a backlog of 35 s. A validator relies on a peer's batch for twice as long as its own are waiting. With backups held it often had none of its own, so it relied on nothing, we think.
  That wait now fades instead of ending. We also closed two ways in which a copy of executed claims was logged again: a certificate that took over 1 s, and a request that waited for the very block that saved it.
- **A fixed 400 ms for vouchers was no better than 250.** With 7 validators on 4 cores it spared 2.6% of batches, of a possible 29%. With 31 of 32 threads each on 32 cores it spared none. A check itself took longer than that, so everyone was passed over.
  The wait now grows with the time of a check and with the backlog, which spared 14% in the first case.
- **64 is a bad cap.** It is `3f + 1`, so no member may resign, and none could join. The ledger's test caught it, and the cap is 65.
- Without link-time optimisation within crates, Commonware's Ed25519 takes 26 µs and not 6. Our first profile was of such a build.

## Why the mint was slow among 31

It was the log. In the crowd above, a batch had 355 bytes, and the kernel took 52% of a validator against 28% for BLS. Votes waited for all those small checks and syncs, so requests were slow while little useful work was done.
What remains is in the mint itself: by our count the validator that asks spends about 2.5 ms on each note, decoding and combining 21 parts, and each round is 60 messages however few notes it has.

## What is left

- Raise `Payload::MAX_BYTES` to 32 MiB, if the run below shows full blocks. It doubles the work that a lying leader can ask for.
- Bytes written over bytes kept is 1.1 to 2 in a flood, and 6 to 20 under a light load. Each sync writes whole pages, and the engine makes several for each block. We did not count which files take them.
- One task decodes, hashes and weighs every arriving batch, and a transaction is encoded again for each of its two digests. That may bind near 2 million a second.
- Eager batches are checked by everyone, so notes are vouched for only while the log is busy.
- Backups that a user hedges across relays are marked inside the seal, where the gateway ignores the mark.

**The question for a machine for each validator:** with 8 IFMA cores each, 200 ms apart, does the flood reach a million a second at twice bare verification, and if not, are blocks full? On 32 hosts, of which the last makes the load:

    tollgate-lab flood --channels 4000000 --relays 40000 --validators 31 --validator-rtt-ms 200 --epoch-s 90 \
        --validators-at "$(paste -sd, hosts.txt)" --secret "$PHRASE" --out flood    # add --serve PLACE on each validator

Read `receipts_per_s`, `validator_cpu_us_per_receipt`, `logged_twice_share` and `vouched_share`, whose best is 0.32. Leave the hosts' packets at 9,000 bytes or more if they are joined by tunnels.
