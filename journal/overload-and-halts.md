# Overload, halts and the peak: where the time goes now

These runs follow [the retry budget](retry-budget.md), [the port's own threads](port-apart.md) and [users' work that waits](waiting-out-the-rush.md). [Each change by itself](each-change-against-overload.md) has its own entry.

| Target | Before | Now | The limit |
| --- | --- | --- | --- |
| After 13 minutes' halt, the first payout comes within 60 s | 186 s | **Met:** 15 s, on faster hosts. The scenario's catch-up is **missed**. | 10 s, which the ledger gives relays, and a grace |
| A halted validator is no busier than a running one | 76% against 29% | **Met:** 19% against 24% | |
| At three times its capacity the ledger keeps 90% of its best rate | 73% at twice | **Missed:** 79% at twice, within the old range. Three times was not run. | |
| Three times Driftway is paid in 2.5 s: in calm; with the next leader killed; one wiped; ten cut off | Not run | **Missed:** 2.9; 3.2; 4.5; 11.7 s. One late host of the load voids the run. | 1.7 to 1.9 s |
| Driftway with real receipts and connections; five times Driftway | | **Not run** at full size | |

## The questions

`ending` needs 32 cores to take minutes, so we first borrowed those to see where a validator's time goes at an end. There it came back from a halt of 90 s in 15 s, and paid three times Driftway after 3.8 s. But it has a fifth of the load, counts each validator's fixed costs five times, and has no probers, mint or links. Only a cluster could say:

1. Does Driftway at its full size come back from 13 minutes' halt within 60 s, with validators no busier than when they run? That takes the same 25 hosts as [before](halt-at-full-size.md).
2. Do 31 validators and 7 witnesses pay three times Driftway within 2.5 s: in calm, with the next leader killed, with ten cut off, and with one wiped? That takes 58.

Each is one run, on hosts of 8 virtual EPYC cores with IFMA, whose tunnels take a part of a core. No host is left out. **Both lack the later fixes of [halts 3](bugs/bug-halts-3-second-restore-shown-nothing.md) and [halts 4](bugs/bug-halts-4-payout-waits-for-silent-validators.md),** which add requests after a power cut and when a payout is late.

## Driftway through a halt

    tollgate-lab run scenarios/driftway-halts.toml --form full --no-control --witness-hosts 1 --hosts … --host-index N --out DIR
    scripts/where-time-goes DIR...

This is 8f17c407, whose lab's relays did not yet ask for payouts early. **The earlier run's hosts had no IFMA,** so signatures cost them five times as much, and the two runs do not divide the gain. That run's validators spent 0.4 cores on signatures and 4.2 on callers, though.

**The checker ran to its end, and found no violation** in 1.7 million acknowledgements. The run is not void. It met five of the scenario's six targets: honest relays got 0.998 of their pay, payouts outside the faults came in 2.25 s, and a validator took 2.4 GiB.
**It missed the catch-up, with 1.02 epochs against 0.5.** So some relay still got a part of its backlog only at the next end. We did not count how many.

| The median validator | Before the halt | Its first 2 minutes | Its last 2 | 0 to 15 s after | 15 to 60 s | 60 to 120 s |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Blocks a second | 9.2 | 0 | 0 | 3.9 | 5.1 | 8.9 |
| Thousand receipts a second | 14 | 0 | 0 | 200 | 0.1 | 1.2 |
| Computing, % of 8 cores | 14 | 11 | 9 | 54 | 69 | 18 |
| In the kernel, % | 10 | 13 | 10 | 21 | 17 | 11 |
| Idle, % | 74 | 75 | 81 | 22 | 11 | 71 |
| In, Mbit/s | 32 | 32 | 25 | 275 | 150 | 37 |
| Disk busy, % | 13 | 1 | 0 | 19 | 23 | 11 |
| Memory, GiB | 2.1 | 2.7 | 2.5 | 3.0 | 3.0 | 2.8 |

| Relays have verified a payout, s | The first | Half | 90% | 99% | The last |
| --- | ---: | ---: | ---: | ---: | ---: |
| From the first block after the halt | 14.6 | 15.2 | 16.1 | 16.7 | 18.4 |
| The same, from its postponed end | 4.2 | 4.8 | 5.7 | 6.3 | 8.0 |
| The next end | 1.6 | 1.8 | 2.0 | 2.1 | 4.2 |
| The next, 3 minutes after all had lost power | 1.8 | 2.0 | | 2.3 | 2.3 |

- **The backlog of 3 million receipts was saved in 15 s,** at the rate at which these hosts save any. The next 45 s probably went on the users who had run out of credit.
- **The tail was one validator,** whose executor was occupied throughout and 2.5 s behind. Its relays were the last.
- **After the power cut validators served within 30 to 55 s.** The wiped one took 85 s, and no end fell in that time.
- **In the partition, six validators blamed the witnesses.** That message is still wrong.

## Three times Driftway

    tollgate-lab run scenarios/threefold.toml --form full --no-control --witness-hosts 3 --hosts … --host-index N --out DIR

This is the same product with [one heartbeat in a stall](retry-budget.md#measured), on 24 hosts of load. Users sign once a megabyte, and relays share connections.

**The checker ran to its end, and found no violation** in 2.9 million acknowledgements. Honest relays got 0.999 of their pay. **The lab calls the run void:** from the third end on, other tenants took half of one host of the load, which was late for 7% of its work. No timer was late until after the first two ends.
Over the whole run 99% of payouts took 9.3 s, and the longest 640 s, so some relay's last claims missed their epoch. The lab's `validator_cores` reads 6.5, above its own peak of 5.8, which is a fault of the lab that we did not trace.

| Seconds after the end: half, 90%, the last | Calm | Leader killed | One wiped | Ten cut off |
| --- | --- | --- | --- | --- |
| The first block past the end is executed | 0.32, 0.36, 0.38 | 0.62, 0.65, 0.66 | 0.56, 0.64, 0.69 | 1.27, 1.38, 3.48 |
| The settling block is proposed (the limit is 1.1 to 1.3) | 1.97 | 2.21 | 2.16 | 6.46 |
| It is final | 2.21, 2.23, 2.24 | 2.57, 2.60, 2.60 | 2.53, 2.60, 2.89 | 7.00, 7.04, 7.05 |
| It is executed | 2.50, 2.58, 2.71 | 2.76, 2.84, 3.19 | 2.73, 2.77, 2.79 | 7.30, 7.43, 7.71 |
| Its payouts are certified | 2.60, 2.62, 2.73 | 2.85, 2.89, 3.23 | 2.90, 2.92, 2.94 | 7.98, 8.00, 8.07 |
| The 120,000 relays have verified theirs | 2.72, 2.83, 3.12 | 2.97, 3.07, 3.50 | 3.04, 3.24, 14.4 | 8.21, 8.78, 20.4 |
| **99% have** | **2.94** | **3.21** | **4.45** | **11.73** |
| The same on the median host of load | 2.94 | 3.20 | 3.41 | 9.11 |

| The median validator (and the busiest), until 90% are paid | Calm | Leader killed | One wiped | Ten cut off |
| --- | ---: | ---: | ---: | ---: |
| Computing, % of 8 cores | 38 (46) | 38 (42) | 42 (47) | 43 (47) |
| In the kernel, which is mostly sending, % | 24 (26) | 23 (25) | 24 (27) | 26 (28) |
| Stolen, % | 2 (9) | 2 (38) | 2 (20) | 2 (30) |
| Idle, % | 37 (27) | 36 (16) | 30 (22) | 28 (10) |
| Executor occupied, % | 31 (51) | 26 (52) | 29 (43) | 32 (98) |
| Out, Mbit/s | 190 (247) | 210 (299) | 235 (417) | 189 (250) |
| Thousand receipts a second, in the last 5 s before | 205 | 204 | 215 | 183 |
| Memory, GiB | 4.6 (5.0) | 5.4 (6.1) | 7.1 (8.0) | 6.5 (7.3) |
| The most stolen from a host of the load, % | 18 | 28 | 49 | 63 |

A claim was saved in 1.05 s at the median, and 5.6 s at 99%.

## What stands in the way

- **In calm, the closing claims.** 99% left within 0.19 s of the end. Their 240,000 receipts took a second at the 250,000 a second that the log then carried, so the median one was answered at 1.29 s, by when a relay has sent two copies. The last 3% were executed between 1.4 and 2.0 s, and the settling block was proposed at 1.97. That is 0.7 s over its limit.
  The log was almost empty for the 0.8 s before those claims, since the last call now comes 1 to 2 s before the end. A sixth call could fill that gap. It was not tried.
- **Executing the settling block took 0.29 s,** where Driftway's takes 0.05.
- **With ten cut off, every member is needed,** and each checks every batch. One executor was occupied 98% of the time and began the grace 2.2 s behind. It cannot abstain, since no quorum is left. In the simulation, where work takes a fixed time, two slow members beside ten dead cost nothing (2.0 s, against 1.9 to 2.5), so it does not show this.
  **About 25 s after that end the log stopped briefly for want of cosignatures,** twice or so at each validator. We did not trace that.
- **A wiped member costs under a second at the median,** and no longer [8 s](bugs/bug-halts-2-remembered-delay.md). The tail at that end and the one before was on one host of the load, which had lost half of its cores.
- **The executor's share rose from 17% to 35% over four epochs,** and memory from 4.3 to 7.0 GiB. Neither had levelled off.
- **The killed validator took 4.7 minutes to serve again,** after 3 minutes away.
- **In an overload, every request that is sent must be read.** With 2 cores the port takes up to half. Users who each send one new request are in no stall, so no budget slows them.

In `ending` at three times Driftway, a validator's busiest 5 s went to checks (40%), the log's tasks (41%), the port (14%) and the ledger (3%). The kernel had 21% of all that, and no function over 8%. Before relays read their clocks early, the port had 29%, and their handshakes stopped the log for 3 s.
