# Where the time goes

[The newest runs](overload-and-halts.md) have their own entry.

## The questions

No run with 31 validators has had witnesses, and none has timed every validator's stages. One machine cannot run 31 ledgers under a real load, so only a cluster can say:

1. At Driftway's size with 7 witnesses, how long does a payout take beside its floor, and in which stage is the rest spent?
2. Are validators busy then, or waiting, and for what? Why are the last ones last?
3. What breaks first at five times that?

## Method

    tollgate-lab run driftway-31.toml --form full --no-control --hosts … --host-index N --out DIR
    scripts/where-time-goes DIR...

Each validator notes its stages every 5 ms, each host reads the kernel's counters every 100 ms, and members note their waits. Clocks agree to about 2 ms.
An executor is *occupied* while a final block is not yet executed. *Stolen* time went to the host's other tenants.

The scenario has Driftway's full size: 2 million users, 40,000 relays, 31 validators and 7 witnesses, in three regions 80 to 200 ms apart. It was **cut to 2 epochs** of 600 s.
The next leader dies at the first end, a crowd of 4,167 a second comes at 1.5, and ten validators are cut off 20 s before the second end.

**The limit** is set by distance. From an epoch's end, a payout needs 1.7 s at 200 ms: the cutoff of 1.0 s that slow relays are promised, 0.3 for finality, and 0.1 each for the validators' word that the grace
is over, execution, the certificate and the answer. A dead leader adds 0.2. The other resources are far from binding: the last 5 s bring 84,000 receipts a second, whose signatures need 1.5 of 8 cores at 17.5 µs each, and 100 Mbit/s.

## Driftway, before this round's speed work

This is one run, of 0452e6e3 with the timelines added. Its 42 hosts had 8 virtual Zen 3 cores **without IFMA**, so signatures cost five times what they did in [the earlier runs](whole-runs.md). Tunnels took about 0.5 cores of each.
We stopped it 35 s after the second end, so **the checker did not run**, and the lab gave no verdict on its 11 hosts of load. They were half idle at both ends. In the crowd they were only about a fifth idle, and 111,815 of their timers fired late, so they may have added to its waits.

| Seconds after the end | Leader killed: half | 90% | The last | Ten cut off: half | 90% | The last |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| The first block past the end is executed | 0.91 | 0.95 | 0.96 | 1.18 | 1.24 | 1.35 |
| The settling block is proposed | 1.56 | | | 2.12 | | |
| It is final | 1.82 | 1.87 | 1.88 | 2.51 | 2.57 | 2.59 |
| It is executed | 1.94 | 2.01 | 2.04 | 2.64 | 2.69 | 2.74 |
| Witnesses have cosigned it | 2.12 | 2.24 | 2.27 | 3.09 | 3.13 | 3.13 |
| Its payouts are certified | 2.19 | 2.25 | 2.28 | 3.24 | 3.25 | 3.25 |
| **The 40,000 relays have verified theirs** | 2.23 | 2.28 | **2.40** | 3.26 | 3.33 | **3.44** |
| The limit | | | 1.9 | | | 1.7 |

| The median validator (and the busiest) | The first epoch | Its last 5 s | Until 90% are paid | The second's last 5 s | Until 90% are paid |
| --- | ---: | ---: | ---: | ---: | ---: |
| Thousand receipts a second | 9.6 | 84 | 29 | 97 | 51 |
| Computing, % of 8 cores | 20 (22) | 44 (49) | 32 (36) | 60 (65) | 43 (47) |
| In the kernel, which is mostly sending, % | 14 (15) | 17 (19) | 21 (23) | 21 (22) | 22 (23) |
| Stolen, % | 2 (8) | 1 (14) | 1 (15) | 2 (9) | 2 (10) |
| Idle, % | 64 (56) | 37 (25) | 45 (31) | 17 (9) | 32 (27) |
| Executor occupied, % | 9 (12) | 26 (38) | 23 (37) | 48 (70) | 39 (51) |
| Out, Mbit/s | 36 (43) | 115 (161) | 84 (134) | 154 (211) | 104 (165) |
| Disk busy, % | 7 (10) | 6 (9) | 7 (17) | 7 (9) | 7 (20) |

| Single requests, in seconds | Half | 95% | 99% | The slowest |
| --- | ---: | ---: | ---: | ---: |
| A claim is saved (one relay in 37) | 0.97 | 2.7 | 4.7 | 13.8 |
| A newcomer's first byte (the target for 95% is 5) | **29** | **130** | 161 | 234 |

**There is hardly a tail.** The last relay came 0.12 s after the 90%. Five of the six last validators were in the farthest region, and one of those also had 15% of its time stolen. They finish together, since each needs a quorum's parts.
With the leader killed, 61% of the last tenth of relays were in that region.

**At an epoch's end validators mostly wait, for each other:**

| What they wait for | Leader killed | Ten cut off | At the limit |
| --- | ---: | ---: | ---: |
| The cutoff | 1.00 | 1.00 | 1.0 |
| The last claims to be ordered, and a quorum's word of that | **0.56** | **1.12** | 0.1, and 0.2 for a dead leader |
| Votes on the settling block | 0.26 | 0.39 | 0.3 |
| Its execution | 0.12 | 0.13 | 0.1 |
| Witnesses | **0.18** | **0.45** | 0, beside execution |
| The certificate and the answer | 0.11 | 0.17 | 0.2 |

In the last second before the first end, blocks slowed from 8 a second to under 3, and their cosignatures came 0.4 to 0.6 s after execution. We take the first to be votes that wait for their batches' signatures, and did not confirm it.

**In the crowd they are busy.** It was served at 2,300 a second, on 88% of the cores. About half of that was BLS: signing notes, combining their parts, and checking those that are spent. We had expected the payout to be the miss, and the crowd was far worse.

### What a note costs

These are one Xeon core's times, in µs, and their sum for each of 31 validators.

| Step | Who does it | Each | For each validator |
| --- | --- | ---: | ---: |
| Decode the blinded point, with its subgroup check (87), and sign it (128) | All 31, though 21 would do | 215 | 215 |
| Decode 20 parts, and combine them | The one that was asked | 2,245 | 72 |
| Decode, hash and check the spent note | All | 240 | 240 |

| Change | Gain by itself | Verdict |
| --- | --- | --- |
| **Check only the sum for the subgroup, and let blst add up the parts** | Combining takes 978 and not 2,245 among 31, 355 and not 484 among 7, and the same among 4 (three runs each, in turns). That is 8% of a note. | Built. It shortens each certificate too. |
| Ask only a quorum and two spare | 55, or 10% (arithmetic) | Not built. The rest are asked after 0.5 s, and in a crowd every round takes that long. It needs a delay that follows the load. |
| Ask all, and call off the rest when a quorum has answered | None (reasoned) | Equal machines all work on the oldest round, so all finish it. |
| A threshold of `f + 1` for the mint, and ask 13 | 125 and more, or a third (arithmetic) | Not built. It takes new keys, and so an era. |
| Skip the subgroup check of spent notes, which the pairing ignores | 67, or 13% (arithmetic) | Not built. It changes which notes are valid, and needs a proof that we have not checked. |

## Driftway, after it

This is one run of the same scenario at 8881269d, which has the executor's pipeline, witnesses that fetch ahead, shedding and the cheaper combining. It too was stopped after the second end, with no checker. None of its 14 load hosts' timers was late.

**It cannot be compared with the first.** These hosts had IFMA, so they were faster. But other tenants took 10% of the median validator, and up to 62% of one. So it shows where the time goes now, and not what each change gained.

| Seconds after the end | Leader killed: half | 90% | The last | Ten cut off: half | 90% | The last |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| The first block past the end is executed | 0.68 | 0.74 | 1.13 | 0.72 | 0.75 | 0.78 |
| The settling block is proposed | 1.93 | | | 1.35 | | |
| It is final | 2.33 | 2.37 | 2.58 | 1.80 | 1.86 | 1.86 |
| It is executed | 2.45 | 2.53 | 3.00 | 1.89 | 1.96 | 2.00 |
| Witnesses have cosigned it | 2.62 | 2.71 | 2.83 | 2.19 | 2.21 | 2.21 |
| Its payouts are certified | 2.77 | 2.81 | 2.95 | 2.31 | 2.36 | 2.37 |
| **The 40,000 relays have verified theirs** | 2.81 | 2.87 | **3.11** | 2.40 | 2.48 | **2.68** |
| The limit | | | 1.9 | | | 1.7 |

In the first column's last two stages, one validator had not finished when the last relay was paid. The 99th percentiles were **2.93 and 2.58 s, and both miss 2.5.** They are 1.5 times the limit.

| The median validator (and the busiest) | The first epoch | Its last 5 s | Until 90% are paid | The second's last 5 s | Until 90% are paid |
| --- | ---: | ---: | ---: | ---: | ---: |
| Computing, % of 8 cores | 12 (15) | 19 (23) | 19 (23) | 25 (27) | 22 (24) |
| In the kernel, % | 12 (14) | 16 (19) | 17 (19) | 17 (21) | 17 (20) |
| Stolen, % | 10 (45) | 7 (59) | 8 (62) | 6 (29) | 5 (38) |
| Idle, % | 66 (29) | 57 (14) | 55 (15) | 52 (25) | 56 (22) |
| Executor occupied, % | 8 (26) | 14 (72) | 15 (84) | 17 (34) | 14 (32) |
| Out, Mbit/s | 36 (42) | 116 (161) | 72 (99) | 170 (199) | 96 (127) |
| Disk busy, % | 7 (23) | 7 (36) | 8 (37) | 6 (13) | 6 (21) |

| Single requests, in seconds | Half | 95% | 99% | The slowest |
| --- | ---: | ---: | ---: | ---: |
| A claim is saved | 0.93 | 1.6 | 3.2 | 13.0 |
| A newcomer's first byte (the target for 95% is 5) | 3.6 | **12.4** | 27 | 144 |

- **The payout is waiting, and no longer work.** Validators were over half idle. With the leader killed, 96% of the receipts after the end were in blocks proposed by 0.76 s, and the settling block still came at 1.93.
  The last two validators had 62% and 40% stolen. We think that the grace waited for their word, and did not confirm it.
- **Witnesses still add 0.17 to 0.30 s,** against a target of 0.1.
- **The crowd was served as fast as it came, but has a tail.** Validators were a fifth idle. The four with the most stolen time shed 2,200 to 4,200 requests each, and the median one 220. So the tail is probably their callers, whose pauses now reach 8 s.
  Without witnesses or shedding, [an earlier run](whole-runs.md) had 2.9 s. Shedding has still not been compared with none at this size.
- **The kernel takes as much as the program,** on about 700 batches a second.

What stands in the way is coordination: the grace's wait for slow members, the witnesses' trips, and callers who pause when another validator has room.

## Five times Driftway: no result

We tried `fivefold.toml`, cut in the same way, at 8881269d. It had 31 validators and 24 hosts of load, each of 8 EPYC cores with IFMA. `solo` had not passed at that size, so this was to find what breaks first. **The lab did, 90 s into the first epoch,** and we stopped it.

- **All seven witnesses ran out of files.** They share a process with the load, whose connections had taken its 20,000. Each stopped when it could not open its journal. The validators then halted and said why, as they should.
- **The load's hosts were full:** 8% idle, with up to a third of some stolen. Their timers ran 2 to 6 s late.
- **Validators were nearly full too,** before any epoch's end: 48% computing, 26% in the kernel, 8% stolen and 15% idle. All 200,000 relays were announcing themselves then. The log made 232 blocks in 88 s, or a third of its usual pace.
- **They shed from the first half minute.** One refused 67,000 requests and answered 262,000 in 83 s. Whether that helped is not known.
- **Batches are tiny.** That validator had executed 45,500 for 231,000 receipts and the users' work, and each is a message to 30 peers. Driftway at rest makes about as many. Each queue seals its own, so fewer queues' batches are the first thing to try against the kernel's share.

Before the next run, witnesses need hosts of their own, and the load needs about 32. Founding takes 5 minutes at this size.

## The questions for a whole run

One machine holds one real validator at this size, beside a stand-in with no mint. So only a cluster can say:

1. With the mint, 200,000 relays and 30 real peers, what multiple of Driftway do 31 validators and 7 witnesses settle within 2.5 s?
2. Does the checker find every promise kept on a whole run with witnesses?

We rehearsed on 7 small hosts first, to see that witnesses run on a host of their own.
The rig should pass at 1.2 times a load before a cluster is borrowed for it. At 6 times Driftway it kept up, but paid after 3.6 s and `pace` was 0.55 busy. So we chose 4 times, and not 5.

## Four times Driftway: overloaded at the first end

    tollgate-lab run fivefold.toml --scale 0.8 --form full --no-control --witness-hosts 4 --hosts … --host-index N --out DIR

This is one run of 806cc09e, which has [larger blocks](full-blocks.md) and [the shorter grace](payout-path.md), and no shedding. It had 31 validators, 29 hosts of load and 4 for the 7 witnesses, each of 8 EPYC cores with IFMA.
The founders' first announcements are now spread over half an epoch, and not 2 minutes, since a running network's relays did not join at once.

**The first epoch, with no fault, paid 99% of 160,000 relays after 33.6 s.** We stopped the run 100 s later, so it met no crowd or fault, and **the checker did not run**. The load's hosts were a third idle, and 15,125 of their timers fired late.

| Seconds from the end | Blocks a second | Thousand receipts executed a second | The median validator's lag, s | Idle, % |
| --- | ---: | ---: | ---: | ---: |
| −40 to −20 | 4.2 | 171 | 0.6 | 23 |
| −10 to −6 | 2.0 | 214 | 1.3 | 13 |
| −6 to 0 | 2.3 | 145 | 1.8 | 10 |
| 0 to 6 | 1.3 | 90 | 2.4 | 15 |
| 6 to 30 | 1.4 | 171 | 1.8 | 16 |
| 50 to 80 | 3.9 | 2 | 0.6 | 24 |

| One validator's 8 cores, % | In mid-epoch | From 6 s before the end to 3 after | In `solo` |
| --- | ---: | ---: | --- |
| Ed25519 and X25519 | 6.5 | 22.1 | Yes |
| The kernel | 9.0 | 19.5 | Only loopback |
| The hosts' tunnel | 4.2 | 9.5 | No |
| Copying and allocating | 4.3 | 9.9 | Yes |
| HTTP, TLS and Tokio | 4.0 | 9.0 | Yes |
| BLS | 8.3 | 3.2 | Not the mint's |
| The ledger | 1.1 | 3.0 | Yes |
| Hashes, and all else | 5.8 | 12.1 | Yes |
| Idle | 56.8 | 11.7 | |

- **It carries about 170,000 receipts a second, and the last 4.5 s bring 350,000.** Throughput fell as the last calls began, while the bytes received rose by half. So what binds is the cores, spent around many small requests. The ledger had 3% of them.
- **Lateness feeds itself.** About 4.6 million receipts were executed between the end and the settling block. The backlog at the end should have been about 1.3 million, and the epoch had 3.0 million more claims than 4 times Driftway's.
  A relay whose claim fails, or whose request for its payout meets a validator that is behind, sends every receipt again, since [a halted log's grace may be waiting](../crates/session/src/relay/claims.rs). Those are the next epoch's receipts, and they queue with this one's. We infer that from the counts and the code, and did not trace it.
- **Hosts differ.** Other tenants took 9% of the median validator, and 25% of the worst, which was 20 s behind before the last calls. Six had not executed the settling block when the last relay was paid.
- **It recovered by itself,** within 40 s of the end, but for the slowest. [An earlier build](whole-runs.md) at five times had not recovered after 100 s.
- **A validator took 5.0 GiB,** after one epoch.

**We guessed wrong.** `solo` kept up with 6 times Driftway, so we expected 3 to 4 s at 4 times. It leaves out the tunnel, most of the kernel's work and other tenants, which are about 3 of the 8 cores here.
And its relays replay a schedule, so they never send more when answers are late. On these hosts the limit is about twice Driftway (arithmetic). Bare signatures, at 3.5 µs each, would allow 2.3 million receipts a second, so it is 13 times short of that roofline.

What to try, in order:

| Change | Expected gain (reasoned) |
| --- | --- |
| A relay sends everything again only when the ledger's clock shows an outage | Two thirds of the wait. It must be tried against `stutter` and `aftershocks`, which that rule is for. |
| Fewer last calls where a relay has few channels, or when its last answer was slow | Two of each relay's four requests in the last 4.5 s, with their proofs and sends |
| Fewer, larger batches: each validator still seals about 21 a second, and sends each to 30 peers | Part of the kernel's and the tunnel's 29% |
| `solo`'s relays use the real `Claimer`, and its sockets cost what a host's do | None, but the rig would have shown this |

## Driftway whole, with witnesses

    tollgate-lab run scenarios/driftway-31.toml --form full --no-control --witness-hosts 2 --hosts … --host-index N --out DIR

This is one run of 806cc09e on the same validators' hosts, with 14 of load and 2 for the 7 witnesses. **The checker ran to its end, and found no violation** in 1.9 million acknowledgements.
**The lab calls the run void:** other tenants took up to 62% of one load host, which was late for 2.4% of its work. They took 11 to 16% of the median validator, and over half of the worst. So trust the validators' stages more than the relays' tail.

| Seconds after the end | Calm | Calm, after the crowd | Leader killed | Ten cut off | The limit |
| --- | ---: | ---: | ---: | ---: | ---: |
| The first block past the end is executed: half | 0.52 | 0.66 | 0.80 | 1.35 | |
| The settling block is proposed | **1.29** | **2.40** | **2.59** | **2.66** | 1.1 to 1.3 |
| It is final | 1.63 | 2.76 | 2.85 | 3.07 | |
| It is executed | 1.75 | 2.85 | 2.94 | 3.17 | |
| Witnesses have cosigned it | 1.86 | 2.96 | 3.02 | 3.38 | |
| Its payouts are certified | 1.96 | 3.10 | 3.08 | 3.51 | |
| Half of the relays have verified theirs | 2.00 | 3.16 | 3.17 | 3.58 | 1.7 to 1.9 |
| **99% have** (the target is 2.5) | **3.61** | **3.63** | **5.02** | **3.81** | |
| The median validator: idle, %; stolen, % | 46; 11 | 44; 10 | 39; 12 | 37; 12 | |
| The most stolen from one, % | 57 | 56 | 49 | 32 | |

| Over the run | Measured | Target |
| --- | ---: | ---: |
| Payout wait, 99%; the longest | **4.8 s; 604 s** | 2.5; 5 |
| A newcomer's first byte: half; 95% | 9.7 s; **85 s** | 5 |
| A validator's memory | 2.85 GiB | 3 |
| `honest_pay_share`; `scored_share`; `cheater_score_ratio` | 0.999; 1.000; 0.91 | 0.99; 0.95; 1.05 |

- **When the grace ends at once, a payout is 0.3 s from its limit.** That happened at one end of four. Of the 3,185 relays that then took over 2.5 s, 2,853 were on the starved load host.
- **One starved validator costs everybody 1.1 s.** At the second end, 29 had signed for their batches by 1.45 s. But such a signature holds only with those of every member that its signer hears, and one member was 3 s behind. So all waited until they were clear, and then 0.5 s more for it.
  The simulation's slow members were not that slow. The wait protects the claims that are queued at that member, so dropping it needs relays that leave a lagging validator before the end. We did not read the other two ends' logs.
- **Witnesses add 0.08 to 0.21 s** after execution, from 0.17 to 0.30.
- **Two payouts of 160,000 came an epoch late,** both when the leader was killed, and on a load host that was behind just then.
- **The crowd was served at 3,000 a second, and came at 4,167,** on validators that were 12% idle. Only the four slowest ever filled their window for users' work.

### Did we slow the crowd?

The shortened run had a first byte in 12.4 s, on other hosts. So we ran both builds in turns on these, without the starved load host:

    tollgate-lab crowd --newcomers-per-s 4167 --seconds 45 --warm-up-s 15 --validators 31 --witnesses 7 --hosts … --host-index N --out DIR

| Three runs each, none void | First byte, 95%, in seconds | A validator's cores, mean |
| --- | --- | --- |
| 2105967e, which sheds | 7.3, 7.5, 6.1 | 4.71, 4.72, 4.65 |
| 806cc09e | **6.5, 6.1, 5.6** | 4.42, 4.41, 4.26 |

The new build is a little better here, and both served the crowd as it came. But `crowd` has no claims, probes or announcements beside it, and does not overload these hosts. So it does not show which build would do better in the whole run's 85 s.

## The questions for a second whole run

The first whole run was void, and three rules have changed since: lagging validators abstain, relays resend nothing after a slow answer, and a newcomer costs fewer notes. One machine cannot hold 31 unequal validators under this load, so only a cluster can say:

1. Does Driftway now pay within 2.5 s, and do validators that lag abstain as they do in the simulation?
2. Is the crowd served as it comes, beside claims and probes?
3. Does the checker still find every promise kept?

We give the load 16 hosts, where 14 left one behind. We do not try a multiple again, since the rig misses 2.5 s at five times.

## Driftway whole, again

This is one run of eb21b0b5, with the same command, on new hosts of 8 cores with IFMA: 31 for validators, 16 of load and 2 for witnesses. **The checker found no violation** in 1.6 million acknowledgements. The lab does not call the run void.

| Seconds after the end | Calm | Calm, after the crowd | Leader killed | Ten cut off | The limit |
| --- | ---: | ---: | ---: | ---: | ---: |
| The settling block is proposed | 1.12 | 1.19 | 1.40 | 1.14 | 1.1 to 1.3 |
| It is executed: half of the validators | 1.45 | 1.48 | 1.70 | 1.65 | |
| Witnesses have cosigned it | 1.51 | 1.54 | 1.81 | 1.79 | |
| Half of the relays have verified their payouts | 1.64 | 1.67 | 1.93 | 2.05 | 1.7 to 1.9 |
| **99% are paid in full** (the target is 2.5) | 1.87 | **602** | 2.24 | **3.54** | |
| The same without one load host's 2,500 relays | 1.75 | 1.85 | 2.17 | 2.16 | |
| The last of those | 1.87 | 1.98 | 2.35 | 2.21 | |
| Stolen from that load host, around the end, % | 62 | 77 | 47 | 66 | |
| Stolen from the median validator; the most, % | 4; 49 | 6; 54 | 7; 36 | 5; 28 | |

| Over the run | The first run | This one | Target |
| --- | ---: | ---: | ---: |
| Payout wait, 99%; the longest | 4.8 s; 604 s | **602 s; 1,236 s** | 2.5; 5 |
| A newcomer's first byte, 95% | 85 s | 4.04 s | 5 |
| A validator's memory | 2.85 GiB | 2.68 GiB | 3 |
| Its cores: mean; peak | 2.3 | 1.7; 5.0 | 5 |
| `honest_pay_share`; `scored_share`; `cheater_score_ratio` | 0.999; 1.000; 0.91 | 0.999; 1.000; 0.91 | 0.99; 0.95; 1.05 |

- **The payout's target is missed, and every wait over 2.5 s was on one load host.** At the second end it had 4% of its cores idle, and its claims took 5 s at the median. So 1,892 of its relays were paid in full only an epoch later, and 7 of those two epochs later.
  The other 15 hosts' relays were all paid within 2.35 s at every end. Leaving that host out was decided after seeing the result, so the target is not shown to be met.
- **A relay that is seconds late with its last claims waits an epoch.** That is by design, since no single relay may hold up the rest. The first run had only two such payouts. Its grace lasted 1 s longer at three ends, and its worst load host lost less.
- **The lab's test for a void run missed that host.** It judges the whole run, in which 0.4% of tasks were late, and not the seconds around an end.
- **The settling block came at its limit at all four ends,** where the first run had that once. We cannot credit [abstentions](late-payouts.md#a-starved-validator) for it: validators logged only warnings, so we do not know whether any abstained, and these hosts lost less to other tenants.
- **The crowd was served as it came.** [Its changes](cost-of-a-newcomer.md) and the quieter hosts came together, so this run does not divide the gain between them.
- **Witnesses add 0.06 s when all is calm, and 0.11 and 0.14 s under the faults.** The target is 0.1.

Four and five times Driftway were not run again.
