# Earlier figures for speed and size

[Performance](../docs/performance.md) has the present ones. Most of these were taken before the measurement and the data plane were redesigned, and before requests to validators were encrypted.

## The relay

Real bytes through the real program, with metering and receipts on. Against shadowsocks-rust, one gigabyte through curl on
loopback, in turns, on an idle machine of 8 EPYC cores; each figure is Tollgate's over its.

| | Speed | Relay CPU | Time to first byte |
| --- | --- | --- | --- |
| Before the work on overload (12 runs): median | 1.52x | 0.79x | 1.03x |
| and range | 1.47-1.62x | 0.72-0.84x | 0.97-1.16x |
| 6d5e753, on an idle Xeon of 32 cores (3 runs) | 1.45x, 1.27x, 1.16x | 0.72x, 0.83x, 0.77x | 0.92x, 1.00x, 0.96x |
| Now (48fc408 and 172a880), on that Xeon (8 runs) | 1.00-1.34x | 0.74-0.99x | 0.89-1.32x, median 1.00x |
| 45ebbdc, in turns with six of those | 1.00-1.26x | 0.82-0.96x | 0.76-1.13x, median 0.99x |
| With an MTU of 1,500 (2 runs) | 1.04x, 1.46x | 1.00x, 0.75x | 1.04x, 1.07x |
| `1a5f124`, in turns with eight of the twelve | 0.83-1.20x | 1.04-1.18x | 0.98-1.09x |
| Target | at least 1 | at most 1 | at most 1 |

Speed and CPU are met, in the last runs with little to spare; the older build did no better beside them. **The first byte is level**: missed in half the runs on the Xeon, and on the EPYC by about 0.06 ms in 2.2.
On loopback shadowsocks pays no round trip for the new
connection that each of its streams needs. Both programs used BBR, that machine's default. The baseline had 0.64-0.88x, 1.34-1.81x
and 1.08-1.19x, on another machine. [The journal](relay-speed.md) has the runs, what changed and what is left.

    sudo scripts/relay-bench

| | Measured | Target |
| --- | --- | --- |
| Memory, idle | 16.1 MiB | under 20 |
| Memory, 2,000 clients moving 340 Mbit/s (2 runs) | 184-192 MiB | 256 |
| 60 MB at 50 Mbit/s, 150 ms and 1% loss, over the same transport unmetered (10 runs) | 0.92-1.02, and **once 0.79** | 0.9 |
| 5 MB likewise | 0.75-1.13, median 0.89 | |
| Both again at 129643b, on a busy machine (10 runs each) | 0.97-1.13; 0.41-2.25, and 0.88 by their medians | |

A 5 MB download lasts three seconds, and one in ten of either kind ran at half speed.

The 2,000 clients connect over TCP. One that comes through a punched hole costs more.

## The flood

**Its targets are met on one machine of three, and there no longer in every run.** One misses the rate, and another the cost. The latest figures come first; the rest of this section is of earlier builds.

| Machine | Commit | Saved a second | Validator µs a receipt | Times bare | Memory, GiB | Longest wait, s |
| --- | --- | --- | --- | --- | --- | --- |
| One Xeon of 32 cores with IFMA | 172a880 | 448,000, 431,000 | 12.9, 13.5 | 3.0, 2.9 | 1.5 | |
| | 45ebbdc, in turns with those | 388,000, 440,000 | 14.7, 13.1 | **3.2**, 2.8 | 1.5 | |
| | 48fc408 | 372,000, 413,000 | 15.2, 13.8 | **3.3**, 2.98 | 1.6 | 6.6 |
| | 6d5e753 | 486,000, 464,000, 484,000 | 12.0, 12.7, 12.1 | 2.7, 2.1, 2.6 | 1.5 | 5.4 |
| One idle EPYC of 32 cores without IFMA, in turns | 0dee02e | 118,000, 113,000, 119,000 | 53.0, 54.5, 54.0 | 2.3 | 1.0 | 32 |
| | a2932a7 | 120,000, 121,000, 129,000 | 62.1, 62.3, 57.9 | 2.5-2.7 | 1.5 | 17-18 |
| Five machines of 8 cores | d8cfcf5 | 508,000, 483,000, 473,000 | 11.4, 11.7, 12.4 | 3.6, 2.2, 3.6 | 1.1 | 5.8 |
| Target | | 200,000 | | 3 | 4 | |

The cost sits at its bound. We suspected that [timing each connection](floods.md) had raised it, but in turns the build before that is no cheaper.
The 2.1 and 2.2 are only slow readings of the yardstick. No claim misses the grace any more. On the Xeon a receipt had cost 14.2-14.4 µs, but on the EPYC it costs 15% more than it did, in spite of
[a faster allocator](allocator.md). We have not found which change did that. The wider windows that [the peak](peak.md) needed are the first suspect.

Synthetic load against real validators: every receipt is really signed, every acknowledgement and payout is verified, and
every channel is read back. No run below broke a promise.

    tollgate-lab flood --channels 2000000 --relays 40000 --out flood

For separate machines, add `--validators-at HOST,... --secret PHRASE` everywhere, and `--serve PLACE` on each validator. In
this section each validator, and the load, had a virtual machine of 8 EPYC cores, on which bare batch verification takes
2.4-3.0 µs. They were joined by tunnels, which are slower than a real network. Each row is one run unless it gives a range.

| Channels | Receipts | Saved a second | Validator µs a receipt | Times bare | Memory, GiB | Longest payout wait, s |
| --- | --- | --- | --- | --- | --- | --- |
| 100,000 | 2 million | 1,219,000 | 4.4 | 1.8 | 0.6 | 3.0 |
| **2 million** (4 runs) | 2 million | 457,000-632,000 | 6.5-7.2 | 2.4-2.9 | 0.9 | 4.0-5.8 |
| 20 million | 2 million | 427,000 | 10.8 | 4.1 | 3.3 | 32.2 (99%: 5.0) |
| 4 million | 30 million, out of order | 745,000 (40 s) | 4.4 | 1.7 | 3.4 | 62.2 |
| Target | 2 million | 200,000 | | 3 | 4 | |

The waits of 32 and 62 s are receipts that missed the grace and were paid in a later 30 s epoch; the grace stretches to 25 s at most.

With four validators and the load all on **one machine** of 32 virtual cores, it is slower, and the targets are not all met:

| Machine | Commit | Saved a second, each run | Times bare | Memory, GiB |
| --- | --- | --- | --- | --- |
| Idle EPYC without IFMA (23 µs a signature), in turns | `baseline` | 82,000, 86,000, 87,000 | 3.7, 3.7, 3.7 | 1.1-1.3 |
| | `04395f3` | 131,000, 112,000, 124,000 | 2.1, 2.3, 2.1 | 1.0 |
| Xeon with IFMA (4.7 µs), lightly loaded by other work | a little after `04395f3` | 286,000, 285,000 | 3.01, 3.01 | 0.9-1.0 |

The first machine misses the rate, and the second just misses the cost. In all five of the newer runs some relays' last claims
missed the grace and waited 32 s: under 1% of relays, except in the run of 112,000.

![Receipts a second by distance and number of validators](flood-by-design.svg)

| Round trip between validators | 4 validators | 7 | 16 |
| --- | --- | --- | --- |
| 80 ms | 410,000 (6.6 s) | 449,000 (6.3 s) | 465,000 (6.8 s) |
| 200 ms | 149,000 (15.8 s) | 163,000 (14.8 s) | 188,000 (13.8 s) |
| 80 ms, each sending at 100 Mbit/s; 500,000 receipts | 57,000 (10.2 s) | 46,000 (12.7 s) | |

Receipts a second, with the longest payout wait. More validators cost nothing here, since each brings its own uplink. Across these
distances a receipt costs 10-19 µs, 4 to 6 times bare verification. [journal/spreading.md](spreading.md) says why,
and compares this design with receipts inside blocks.

## Five thousand relays on a hundred hosts

Real bytes: the live form of `driftway.toml`, unchanged and at full size, once. 100 hosts of 3 cores had the relays, probers and
users; each of the 7 validators had 6 cores, and one more host watched. They were virtual machines joined by tunnels. The build was
34f6ee0 with jemalloc, and with [residents](covert-audits.md) turned off, so it lacks the last changes to the relay.

    tollgate-lab run scenarios/driftway.toml --form live --out DIR --hosts … --host-index N

Every target was met, the checker found nothing, and the run was not void.

| 5,167 relays, 100 probers, 62,500 users | Measured | Target |
| --- | --- | --- |
| Goodput, every byte checked | 9.6 Gbps, 99.7% of demand | |
| Payout wait: 99%, longest | 3.9 s, 4.0 s | 5, 30 |
| Honest pay | 0.997 | 0.99 |
| Relays scored; median score over link | 1.000; 0.93 | 0.95 |
| Inflating tenth's score over its links; its gain from probes | 0.81; nothing | 1.05 |
| Probes, link-seconds an epoch | 6.0 | 12 |
| First byte for 95% of a crowd of 12,500 | 3.3 s | 5 |
| A validator; a relay | 0.93 GiB; 51 MiB | 6 GiB |

An earlier run, at 3602f9e with 240 s epochs on 2-core hosts, was void. It had 20 breaches of promise 5, probably from
[overload](overload.md), and the ring gained 305 MB from [probes that no report named](probe-money.md).

**40,000 relays** have not been run live. A twentieth of `forty-thousand.toml` has, once, shortened to two epochs of 270 s: 2,033 relays on 50 hosts of one core, and 7
validators with 1,170 sockets each. With the leader killed, the longest payout wait was 3.6 s, and no promise was broken. A tenth was too much for those hosts.
**Its targets for scores and pay will be missed**: all its relays are new at once, and probers can give only a quarter of them their long pulls in an epoch.
[The journal](forty-thousand.md) has each cost, the hosts that the full run needs, and what breaks next.

## Driftway's day, in the full form

Synthetic load against real validators, with blind notes and probe reports in it; [the lab](../docs/lab.md#the-full-form) says what is
modelled. There are four validators, 80 to 200 ms apart. A quarter more users arrive in a fifth of an epoch, and a validator is killed
a second before an epoch ends.

    tollgate-lab run scenarios/driftway.toml --form full --out day

| Full size, one run each | At first: 8 cores each, **void** | At 290da0d: all on 32 cores | Target |
| --- | --- | --- | --- |
| Receipts a second, at relays | 60,800 | 60,900 | 50,000 |
| Payout wait, 99% and longest, s | 618, 2,435 | 3.8, 3.9 | 5, 30 |
| A validator's memory at most, GiB | 4.8 | 2.8 | 6 |
| A newcomer's first byte, 95%, s | 0.7 | 0.7 | 5 |
| Honest relays' pay; share scored | 0.997 | 0.998; 1.000 | 0.99; 0.95 |
| Cheaters' score over their links | 0.88 | 0.91 | 1.05 |
| Probes, link-seconds an epoch | | 5.0 | 12 |
| Until the killed validator answered again, s | 860 | 65 | |
| Promises broken | 0 | 0 | 0 |

The second run met every target and was not void, though compilers and tests shared its machine. It carried 454 Gbps, opened 4.8 million channels, and took 2.7 cores
a validator. Memory was 1.4, 1.9, 2.2 and 2.4 GiB after its four epochs, so it had not levelled off. In a rehearsal whose leader stalled later, and whose generator was slower,
the wait was 6 s. A third run, at 8559c4d, had 24 of those cores and shared them with a build and the test suite. It broke no promise, in 2.4 GiB, and met every target **but the wait**:
6.3 s at the 99th percentile. Its epochs' longest were 4.1, 6.5, 4.6 and 3.8 s, and the generator fell 1.4 s behind just after the second. [journal/peak.md](peak.md) has every step.

`cheaters.toml` at its full size (10,000 relays, 600 probers) [misses one target](closing-runs.md), that for `favor_probes`.

### Memory over twenty epochs

    tollgate-lab run scenarios/long-day.toml --form full --out flat

That is 6% of Driftway in 45 s epochs, which opens 1,000 channels a second, with the usual lifetimes of notes and channels. Each validator had 8 cores,
and one shared them with the load.

![A validator's memory by epoch](../docs/images/footprint.svg)

The last four epochs added 5.0% with jemalloc, which is just the scenario's limit, and 4.2% in a run before it. The checker failed the jemalloc run
for an account that lost 275 units; we take that for the ledger's burning of dust, and have not confirmed it.

Memory rises for seven epochs, until closed channels and emptied accounts begin to be forgotten. After that it rises by under 1% an epoch, which abandoned channels
explain in part, until they expire a day later. At full size the ledger alone [levels off](../docs/design/validators.md#storage) at 5.7 GiB, after two days.

## Years of running, and crowds

Synthetic load, one run each, on EPYC machines.

| | Command | Measured | Target |
| --- | --- | --- | --- |
| Disk for a note, issued and spent | by arithmetic | 25 bytes, so 1.5 TB or more for a year at Driftway's peak | **300 GB** |
| A wiped validator answers again, with 200 million spent notes | `tollgate-lab rejoin` | 79 s, when their files were a fifth smaller than now | 600 |
| An idle validator | `tollgate devnet` | 0.023 to 0.045 of a core | 0.05 |
| Newcomers a second with a first byte within 10 s, on 8-core validators | `tollgate-lab crowd` | 2,000; 1,000 beside Driftway's regular users | **5,000** |
| A receipt in the flood, on 8-core validators | `tollgate-lab flood` | 10.7 µs, 3.4 times bare verification | **2.5** |

The journal says why: [years of notes](years-of-notes.md), [newcomers](newcomers.md), [the flood's cost](flood-cost.md).

## Where channels are kept

The ledger alone takes 0.4 µs a receipt at 100,000 channels, 0.7-1.0 at 4 million and 1.6-1.8 at 20 million, on skewed traffic. It
reads 20 million back from a snapshot in 5 s. [journal/channel-state.md](channel-state.md) compares it with QMDB.

    cargo run --release --example channel_store -- --channels 4000000 --dir /var/tmp/store

![Cost and restart time against the number of channels](../docs/images/channel-state.svg)

## The table at 2ab81ff9

This mixes several builds. Rows marked † were taken before the measurement and the data plane were redesigned. Those marked ‡ were taken before the last two changes to the checking of receipts: one costs up to 1/8, and one saves 1/4 or more without IFMA.
Except for the crowd, the flood's first three rows and those with 31 validators, every row and plot was measured before the [bug fixes](README.md#bugs), which changed the relay's frames and pacing, blocks, settlement and the wallet. [Those made](cost-of-the-fixes.md) the relay on loopback about a fifth slower.

The machines were virtual, on AMD EPYC processors. With AVX-512 IFMA a signature takes 3.5 µs to verify in a batch, and without it 17.6, or 23.5 in rows marked † or ‡. Their hosts had other tenants, and one core's speed varied by up to 2 times. Separate machines were joined by tunnels, which are slower than a real network.

| What | Measured | Target | On | Command | Runs |
| --- | --- | --- | --- | --- | --- |
| ***The relay, with real bytes*** | | | | | |
| Speed, over shadowsocks-rust's | **0.83 to 1.07** | 1 or more | Loopback, 8 or 32 cores | 1 | [8](relay-speed.md) |
| CPU, over its | **1.00 to 1.37** | 1, and then 0.5 | | 1 | 8 |
| Time to a first byte, over its | **0.98 to 1.26** | Under 1 | | 1 | 8 |
| Memory: idle; with 2,000 clients † | 16 MiB; 184 to 192 MiB | 20; 256 | | 1 | 2 |
| ***The flood: 2 million receipts at once, from 40,000 relays*** | | | | | |
| A validator's CPU for a receipt, over bare verification | 1.6 to 2.0 times | 2 | 32 cores in all, without IFMA | 2 | [3](rounds-and-backups.md#measurements) |
| Receipts saved a second | **159,000 to 225,000** | 200,000 | The same, on a busy host | 2 | 3 |
| 400,000 receipts, with 31 validators 200 ms apart | 1.5 to 1.8 times; 0 to 2.2% logged twice; 29,000 to 36,000 a second | 2; 5% | 32 cores in all, one for each | 2 | 3 |
| 4 validators with IFMA, before batches were checked in rounds | 360,000 a second, at 14.9 µs or **3.2 times** | 200,000; 2.5 | 32 cores in all | 2 | [1](promise-check.md#a-shorter-check) |
| With validators 200 ms apart ‡ | 136,000 a second, at 2.3 times | | The same | 2 | 1 |
| 30 million receipts, on 4 million channels ‡ | 272,000 a second, in 3.0 GiB. Paid within 137 s. | | The same | 2 | 1 |
| 4 million receipts, with 31 validators 200 ms apart | **457,000** a second, at **9.1 µs**; 3.3% logged twice | 1,000,000; about 7; 5% | 8 cores each | 2 | [1](thirty-one-machines.md#the-flood) |
| With a machine for each validator ‡ | 507,000 a second, at 10.0 µs or **3.0 times** | 1,000,000; 2.5 | 4 validators of 8 cores | 2 | 1 |
| 80 ms apart, with an earlier rule for who checks receipts ‡ | 485,000 a second; 162,000 | | 4 of 8 cores; 16 of 4 cores | 2 | 1 |
| ***A crowd, beside regular users*** | | | | | |
| A first byte, 95%, at 5,000 newcomers a second | **5.6 s**. Of 12,000 a second it serves 6,070. | 5 | 31 validators of 8 cores, 200 ms apart | 5 | [1](crowds.md#measured) |
| A validator's CPU for a channel | **0.40 ms** | 0.3 ms | The same | 6 | [1](crowds.md#measured) |
| ***Whole networks*** | | | | | |
| 31 validators up to 200 ms apart, and 800 synthetic relays: wait for a payout in calm, 99% | 1.7 to 2.0 s | 2.5 | 32 cores in all, without IFMA | 4 | [3](quorum-grace.md#with-31-real-validators) |
| The longest wait: with the next leader killed; with ten validators cut off | 1.7 to 2.0 s; 4.6 to 4.7 s | 5 | The same | 4 | 3 |
| 40,000 real relays, all new at once, and 50,000 users at 10 Gbps: wait for a payout with the leader killed, 99% and longest | 4.1 s, 4.2 s. Not void, and no promise broken | 5, 30 | 106 hosts of 8 cores, with three rate limits raised | 3 | [1](forty-thousand.md#the-full-run) |
| Relays scored; honest pay; cheaters' score over their links | 0.9999; 0.997; 0.36, where the honest median is only 0.23 | 0.95; 0.99; 1.05 | The same | 3 | 1 |
| A validator's memory; its cores, mean and peak | 2.2 GiB; 2.4, 5.5 | 6 GiB | The same | 3 | 1 |
| 5,167 real relays and 62,500 users † | 9.6 Gbps. Payouts within 4.0 s. Every target met. | | 107 hosts | 3 | 1 |
| Driftway, synthetic, in 3 epochs of 180 s: wait for a payout, 99%, in calm; with the next leader killed; with ten validators gone | 1.8 s; 1.9 s; 2.2 s. Not void, and no promise broken | 2.5 | 31 validators of 8 cores | 4 | [1](thirty-one-machines.md#driftway-shortened) |
| A first byte in its crowd, 95%; a validator's memory; its cores, mean and peak | 4.2 s; 2.6 GiB; 2.5, 6.3 | 5; 3 GiB | The same | 4 | 1 |
| Five times Driftway, for one epoch with no crowd, before the last fixes | **Validators were full, and the log stopped when ten were cut off** | | The same | 4 | [1](thirty-one-machines.md#five-times-driftway-it-fails) |
| `surge`: 4,000 relays, 1/20 of which flood each epoch's end while a validator lies | 3.3 s, 3.4 s. Every target met | 5, 30 | 4 validators of 8 cores | 4 | [1](thirty-one-machines.md#driftway-shortened) |
| ***Years of running, at Driftway's peak all day*** | | | | | |
| A validator's disk, for a year of notes | About 270 GB | 300 GB | By arithmetic, on a model of the users | | [0](purses.md#the-options) |
| The ledger's memory, once level | About 2.5 GiB, [computed](idle-channels.md) | 6, with the rest of a validator | Virtual time | 7 | 1 |
| A wiped validator answers again, with 200 million spent notes | 79 s, when their files were 1/5 smaller | 600 | 4 validators of 4 cores | 8 | 1 |
| An idle validator | 0.02 to 0.05 of a core | 0.05 | 8 cores | 9 | 4 |

![Receipts saved a second in the flood, by build](../docs/images/flood.svg)

The commands, by number:

```sh
sudo scripts/relay-bench                                                      # 1
tollgate-lab flood --channels 2000000 --relays 40000 --out flood              # 2
tollgate-lab run scenarios/forty-thousand.toml --form live --out DIR --hosts … --host-index N   # 3, or driftway.toml
tollgate-lab run scenarios/surge.toml --form full --out day                   # 4, or thirty-one.toml or driftway-31-short.toml
tollgate-lab crowd --newcomers-per-s 500 --regulars-per-s 60 --out crowd      # 5
tollgate-lab crowd --newcomers-per-s 0 --validators 31 --out crowd            # 6
tollgate-lab soak --epochs 320                                                # 7
tollgate-lab rejoin --out rejoin                                              # 8
tollgate devnet                                                               # 9
tollgate-lab run scenarios/long-day.toml --form full --out flat               # the plot of memory
cargo run --release --example channel_store -- --channels 4000000 --dir DIR   # the plot of channels
```
