# Driftway whole, and beyond it

## The questions

[The first runs on 31 machines](thirty-one-machines.md) were shortened, and 32 cores cannot run 31 validators under a real load. So only a cluster can say:

1. Does `driftway-31` meet every target when it runs whole? Memory is the one in doubt.
2. Does `fivefold` pass after the fixes that followed its failure? If not, what is the largest scale that does, and what binds there?
3. Does `bad-night` pass with the short grace? On 9 shared cores it was void from its first epoch.
4. Do a flood's receipts all read back, and do 5,000 newcomers a second get a first byte in 5 s?

**Driftway passes whole. Twice and three times Driftway are carried with no violation, and miss the payout wait. Five times overloads the ledger's thread.**

Every host had 8 virtual EPYC cores with IFMA, and 20,000 open files. Tunnels took about 0.3 cores of each, and other tenants up to 3 of some. Each figure is one run unless it says otherwise.

## Driftway, and multiples of it

    tollgate-lab run scenarios/driftway-31.toml --form full --hosts … --host-index N --out DIR

That ran unchanged, at the commit "validator: test that an outrun validator sends its callers elsewhere".
The others are `fivefold.toml` at `--scale` 0.4, 0.6 and 1, **cut to 2 epochs** of 600 s: the leader dies at the first end, the crowd comes at 1.5, and ten validators go before the second end.
That is too short for `cheater_score_ratio` and `scored_share`. Their crowds are 2,000, 3,000 and 5,000 a second, and Driftway's is 4,167.

| | Target | Driftway, whole | 2 times | 3 times | 5 times |
| --- | --- | --- | --- | --- | --- |
| Payout wait, 99% and longest: calm | 2.5, 5 s | 2.00, 2.13 | | | |
| The next leader killed | | 2.21, 2.24 | **2.98**, 3.15 | **4.75, 5.52** | **35.0, 37.8** |
| Ten cut off | | 2.21, 2.25 | **4.04**, 4.20 | **10.5, 10.7** | Stopped |
| First byte, 95% | 5 s | 2.9 | 2.6 | **6.4** | |
| A validator's memory | 3 GiB; 8 beyond Driftway | 2.89 | 3.2 | 4.9 | 6.5 at the first end |
| Its cores, mean and peak | | 1.8, 5.9 | 2.5, 4.8 | 3.1, 6.2 | |
| `honest_pay_share` | 0.99 | 0.999 | 0.998 | 0.998 | |
| `cheater_score_ratio`; `scored_share`; `probe_link_seconds` | 1.05; 0.95; 12 | 0.91; 1.000; 4.0 | | | |
| The slowest settling block, at any validator | | 0.23 s | 0.36 | 0.32 | 1.3 at one |
| Violations | 0 | 0 | 0 | 0 | Not checked |
| Hosts of load; their cores, mean | | 10; 14 | 14; 23 | 14; 31 | 22 |

None of the three that ended was void.

### What binds

| Scale | What happened |
| --- | --- |
| 3 times, the leader killed | Each relay sends claims in the last second, so they grow with the relays, however few receipts they hold. They were executed 2.0 s after the end, and the settling block at 3.8 s. |
| 3 times, ten gone | Every validator that is left is needed. Most were 1 s behind at the end, but the slowest was 5 s behind, and its ledger's thread was 90% busy. It executed the settling block at 9.7 s, and the others at 6.8. |
| 5 times, most of the epoch | It was carried, on about 3.6 cores of a host, with 7 blocks a second. The first 2 minutes took 6.7, while 200,000 relays announced themselves to everyone. |
| Its last 30 s | Relays claim 250,000 receipts a second, in 25,000 transactions. The ledger's thread was busy for 85% of the time, and blocks were executed 4 s after they were proposed, with over 3 cores idle. Its costliest functions are the cache misses of finding channels. |
| Its grace | The last claims were executed at 10 s. Blocks then had 21 to 24 signatures, and did not settle until about the grace's limit. We think that they waited for members that were behind, and did not confirm it. |
| After it | No block was executed for 13 s, while the draw was worked out and slower validators caught up. Then the channels' index doubled (below), blocks slowed to one in 2 s, and callers' retries filled the cores. **It had not recovered 100 s after the end,** when we stopped it. Validators that were behind did answer `CatchingUp`. |

We had expected signatures to bind. They are the largest cost, at 2.7 cores of BLS in Driftway's crowd, but they spread over all cores.

**All of an index's 256 shards grew at once.** Each was meant to be rehashed alone, but equal shards fill up together: at 7/8 of 2^25, or 29.4 million channels. The last shard now gets twice the first's keys. That has a test, and has not run at this size.

## Memory

| Change | By itself |
| --- | --- |
| Free a snapshot's pages as they are written | Not built. Claims touch every page within a second, and writing takes 2 to 4, so nearly all would have been copied first. |
| Smaller pages | Not built. A clone would take ten times as long or more, on the ledger's thread. |
| **Keep a shared page's changed records beside it** | A snapshot added 450 MB before. It now adds 20 to 50. |
| **jemalloc: half an arena for each core, pages returned after 2 s, no padding** | Four validators of one small run differed only in these settings. The default took 205 to 230 MiB, 2 arenas 180 to 200, and returning pages at once 170 to 185. The chosen set was not measured alone. |

Nothing leaks that a heap profile could find. At five times Driftway, 3 minutes in, 3.5 GiB were live and 3.7 resident. Channels and their index were 2.0, the directory 0.3, connections 0.2, and Commonware's mailboxes 0.1.

**The 3 GiB have no slack, and are not a steady state.**

- Memory grew by about 0.2 GiB in each later epoch. Channels go to disk, and closed ones and payments are forgotten, only after an hour, and the run lasts 40 minutes.
- The 2.89 is the validator that was killed. It kept 0.3 GiB more than the others after it caught up.
- The lab's last reading is 30 s after the last settlement. In the next minute the checker read every old epoch, and our own samples put that validator at **about 3.15 GiB**.

## The settling block

Its dozen parallel steps each started 8 threads, waited for the slowest and copied their results. It now starts one Rayon pool, which collects in place. A pool for the whole process was not tried, since a block would wait in it behind the draw.

    cargo run --release -p tollgate-ledger --example settling 200000

| On 8 cores, in turns, with the same roots | Before, 3 runs | After, 2 runs |
| --- | --- | --- |
| Epochs 1 and 2. The target is 100 ms. | 99, 103; 105, 122; 84, 112 | **72, 93; 72, 76** |
| Epoch 0, which opens 200,000 accounts | 587; 667; 631 | **828; 707** |

On 4 busy cores they took 181 to 258 ms before, and 135 and 159 after. **A loaded validator still misses the target**, as the first table shows.

The directory's weights now lie on its ring. In Driftway's crowd, picking relays had been 4% of a validator's samples, and no longer stands out.

## The disk

[The model](linkage_model.py) gives 153 to 165 GB a year of users' notes on three seeds, or 270 to 280 with probers', as before. **The whole run does not confirm it.**
Its wallets made 700 to 950 records a second before the crowd and 1,360 after it, and a record took 13.8 bytes. For a year, 900 would be 390 GB, and 1,360 would be 590.
Every wallet began empty less than 40 minutes earlier, so some of that is stock. We do not know how much.

## The other scenarios

All ran whole, and broke no promise.

| Scenario | Hosts | Outcome |
| --- | --- | --- |
| `bad-night`, before and after the last changes to relays | 3 | Every target met, twice. Longest wait 3.3 and 3.4 s, catch-up 0.49, rejoin 0.15, goodput in the partition 1.003 and 0.997, pay 1.000. On one host of 8 cores it was going void, and was stopped. |
| `surge` | 4 + 4 | Every target met. Wait 3.7 s at 99% and 3.8 at most, first byte 1.8 s, pay 1.000. |
| `long-split` | 5 | Every target met. Catch-up 0.34, pay 0.995. |
| `stampede` | 7 | **`honest_score_p5` 0.61 misses 0.7, and `link_use_share` 0.61 misses 0.8.** Pay 0.997, first byte 7.5 s, recovery 6.4 s. The longest payout wait was 81 s. One host was near the limit for a void run. |
| Recovery from overload after an outage | 1 | Queues drained 0.12 epochs after the fault, and every relay was scored. |

## The flood and the crowd

Each had 31 validators 200 ms apart, on a machine each. None was void, and none broke a promise.

| Command | Measure | Target | Measured |
| --- | --- | --- | --- |
| `flood --channels 4000000 --relays 40000 --epoch-s 60`, with its read-back | Receipts saved a second | 1,000,000 | **479,000** |
| | CPU for one, over bare verification | 2 | **2.7**: 8.8 µs against 3.3 |
| | Logged twice | 5% | 2.5% |
| `crowd`: 5,000 newcomers a second for 100 s, who were all served | First byte, 95% | 5 s | **5.6** |
| `crowd --newcomers-per-s 0 --seconds 40 --warm-up-s 40` | A validator's CPU for a channel | 0.3 ms | **0.46** |

[The earlier run](crowds.md) of the last took 0.40 ms, on other hosts and with a third fewer notes. In its profile 39% was the kernel's, probably for peers' messages, and signatures were a quarter.

## What is left

- Take the search for channels off the ledger's thread altogether, by doing it when a batch is checked. Huge pages for the table are the other thing to try.
- Validators should not wait in a grace for a member that answers `CatchingUp`, if that is what they did.
- Find what stopped the log for 13 s, and whether five times Driftway recovers now that the index grows evenly.
- Run Driftway for three hours, to see where memory and the rate of notes level off.
