# 40,000 real relays

`scenarios/forty-thousand.toml` has been [run whole once](#the-full-run), and met its targets. This entry has the rehearsals, what they made us change, and that run.
Every figure is from one run, on virtual machines joined by tunnels.

## What a relay costs

`tollgate-lab swarm` runs real, idle relays, 1,000 to a process, each with its own /24 and its own connections. *Swarm* below is
20,000 of them and 4 validators on one machine of 8 cores, with 300 s epochs. Each validator had 8,700 sockets: half of what a limit of 20,000 files leaves.

| Cost | Measured | At 40,000 |
| --- | --- | --- |
| Joining: a prefix certificate, a bond, an announcement | 5 to 8 ms of every validator | 200 to 320 core-seconds each |
| Handshakes at a validator, when sockets are scarce | 440 a second (swarm); 60 to 100 (live, 4,000) | About 900 a second |
| A validator's processor | 0.5 core (swarm); 0.42 and 0.57 while probing (live, 2,000 and 4,000) | We reckoned 6 to 9 cores. [It was 2.4](#the-full-run) |
| A validator's memory | 0.6 GiB (swarm); 0.31 (live, 2,000) | Under the full form's 2.8 GiB |
| The draw | Relays never fetch it; only probers do | About 3 MB for each prober, by the size of a row |
| A prober's duties | 900 relays an epoch at every scale | The same, but see [the cold start](#the-cold-start) |
| A relay's process in the lab | 23 MB of its own before it starts, at full size | 2.2 GB for a host of 80 |
| The lab's record and observations | 371 and 143 MB (live, 2,315 relays, 5 epochs). The first host checked them in 12 s and 0.9 GB | Up to 6.4 GB and 2.5 GB, 4 minutes and 16 GB |

## Sockets

A relay announces itself to every validator four times an epoch, so each validator held a connection for every relay. When two thirds of its
sockets were taken, it closed those that had been quiet for 15 to 30 s. In the swarm that left 7,200 of 8,700 in use just before an epoch's end,
mostly by relays that had only announced themselves. The claims found 1,500 free.

| Option | Verdict |
| --- | --- |
| QUIC, on one socket | Ends the question, but the charge for processor time and the proof of work are per TCP connection, and TCP would stay as the fallback. Not built. |
| One home validator, which passes announcements on | A liar could hide its relays, and a prefix is signed only by those who see it. Not built. |
| Relays close what they opened only to announce | Makes failover two round trips slower in small networks, which have sockets to spare. Not built. |
| Connections are a cache at the validator | Chosen. Nothing changes until sockets are scarce, and no node needs to know. |

We built three caches. In the swarm's first epoch every relay claims at the same instant, and the machine has no idle time for half a minute, so this
compares how they behave in overload. It says nothing of the wait on real machines.

| Rule | Payout wait: median, 99% | Afterwards |
| --- | --- | --- |
| Before | 13.3 s; over 1% a whole epoch | Calm in 30 s. In a later epoch only 81% were paid within 90 s |
| Evict the least recently used, even in its handshake; with no socket free, stop accepting | Not reported: we stopped it | **Still no idle time 300 s later** |
| Evict only after a first request; refuse when full | 16.9 s, 29.7 s, of the 99% paid within 90 s | Calm in 40 s |
| **The same, and only once it has been idle for 5 s** | 12.9 s, 28.0 s, of the 97% paid within 90 s | Calm in 40 s |

We had guessed that queueing callers was kinder than refusing them. With eviction on arrival it was a livelock: a slow answer makes a relay ask
more validators, whose new connections push out the ones that were about to be useful. The losers are "validator: with no socket free, leave callers in the
kernel's queue" and "validator: evict no connection before its first request". "validator: evict only connections that are idle, and refuse callers when
none is" removes them. **In overload the winner is no better than the old rule.** What it adds is that every idle connection gives way at once to a claim.
The live run below met its target with it; we had no budget to repeat that run with the old rule. The 5 s were [later removed](graces-and-views.md#sockets).

Two smaller things. A restarted validator got prefix certificates only from its peers' memory of the last 16,384 signatures, so with more relays than that most
of its answers would have waited 10 s and failed. Peers now sign again a prefix that they have certified. We found this by reading, and did not measure it. And probers were
sent a payout proof with each of 900 addresses, by each validator, and checked all of them. They now get the addresses alone, and check one for each relay.

## The lab on small hosts

With 80 relays to a core, relays and probers took a third of the core. Moving packets took most of the rest: a datagram between hosts woke four threads at each end.
A packet has to be delayed anyway, so it now waits in a datagram for its host, and carries the time at which it is due.
That needs one clock. Hosts drifted apart by up to 143 ms in 55 minutes, which could also have put a receipt in the wrong epoch, so they now correct it as they go.

| Relays; hosts of one core | Build | Busy, in epoch 1 | Scored in epoch 1; median over link | Payout wait: 99%, longest |
| --- | --- | --- | --- | --- |
| 820; 10 | Before | 78 to 97% | 11%; 0.68 | Stopped |
| 820; 10 | Batched | 68 to 87% | 18%; 0.93 | 3.1 s, 3.1 s |
| 4,133; 50 | Batched | 67 to 99% | 7%; 0.71 | Stopped, as it would have been void |
| 2,033; 50 | Final | 39 to 85% | 15%; 0.94 | 3.6 s, 3.6 s |

The two runs that finished broke no promise and were not void. The last had 7 validators of 2 cores, 1,170 sockets each for 2,033 relays and 2,000 users who could call them,
and the leader killed a second before the judged epoch's end. It was shortened to two epochs of 270 s. So 80 relays to a core is too many. We concluded that 40 is enough, which [was wrong](#rehearsals-of-the-whole-scenario).

By reading we also found, and mended: hosts gave up on the first after 900 s, which a drain can take; all relays started at one instant; every relay sent the lab
samples of its flows; hundreds of hosts waited for the first one's last checks; and one table took quadratic time.

## The cold start

A score needs long pulls, and here all 40,000 relays are new at once. Three pulls of 26 s at a mean of 18 Mbps come to 55 Tbit, and 400 probers of 150 Mbps have 11.6 Tbit an epoch for pulls.
Any launch or mass rejoin meets this. `driftway.toml`'s live form does too, with 2.7 epochs' worth of pulls.

| Option | Scored in the first epoch of probing | Verdict |
| --- | --- | --- |
| Whole pulls, as many as fit | 18%, then 42% and 65% | What we had. |
| Two pulls for a first score | 27%, by arithmetic | Too little, and one liar could ruin a score. Not built. |
| A first score from short probes | All | A token bucket would score its peak. Not built. |
| Pace each pull at a fair share | Nearly all | As sound as the next, but needs pacing at every measurer, and takes a relay's users' link for the whole 26 s. Not built. |
| The ledger sets a limit in the roster | Nearly all | Changes consensus, and has to guess each prober's spare link. Not built. |
| **Ask for fewer bytes, and read them over the whole length of a pull** | 98.7%, 98.8% and 98.6%, at about 2 Mbps | Chosen. Only probers change. |

A *limited pull* is exactly a pull of a relay that claims the limit. So it is as sound as any other, and a token bucket gains no more than it could by choosing that claim. `shaped_links.py` passes as before, though its probers
are never short enough to limit a pull. Each prober finds its own limit by max-min fairness. Whether to limit at all is judged from the roster, so that slow probers do not outvote fast ones.

We had expected scores to climb by themselves as budget came free. They do not: pulls do not add up, so sharing fairly again gives the same 2 Mbps again. The second round has to be whole pulls for a few, and the existing order suits it,
as those that earn most go first. About 15% get theirs in each epoch. So the median score was still 0.34 of the link after four epochs of probing, while relays with a score had almost no pay held.
A limited pull is work done twice, so it is used only when whole ones would take over two epochs.

Two faults showed only live:

- **A tenth of the relays lost their quorum in the next epoch** (108 of 1,017). Pulls were given all that short probes' bookings left, and bookings at random times do not pack. With slack of half the short probes' time, none did.
- **A relay that gets only one of its first three pulls waits behind everyone.** It is no newcomer any more, and has been paid nothing, so it has the lowest priority. That was 5 relays of 2,300, but they held 4/5 of the pay that
  was held at the end, and cost the run its target. The roster now calls a relay new until it has a sustained rate. The full run had that change.

## Retries

A relay that got no answer asked every validator again within 0.7 to 3 s, on new connections. A budget of retries as a share of calls does little here, since each relay makes so few. So:

- A route that a validator turns away does not dial again for 0.5 to 6 s, whoever asks. A validator that is dead is still dialled freely, since that harms nobody, and failover is as quick as before.
- Being turned away does not hasten the next hedge.
- Each node has its own order of validators. Before, all of a dead leader's relays turned to the same next one.
- Probers wait for an epoch's end with a small request. Their wait for the draw had been hedged to every validator, each of which then sent all 3 MB. They also spread their downloads over 2 to 6 s, after the payouts.
- A validator verifies announcements outside the directory's lock, and when sockets are scarce keeps no connection that has only announced.

The payout wait with the leader killed was 3.2 to 3.4 s, against 3.6 s before.

**This does not cure overload.** By mistake we gave validators of one core, with a tenth of the sockets, the full run's rate of joining: 300 relays and 67 users a second. Each relay then dialled each validator only once in 5 s, as designed, but the validators
were still at 100% when we stopped them three minutes later. The same happened with 18 relays and 67 users a second. Our guess is the prefix certificates: each needs a quorum to hear from the same relay, and each one that is open asks its peers again every 2 s.
A relay now backs its registration off for up to an eighth of an epoch. [A later entry](joining.md) ran that overload again, and found more to it. Bounding the open signatures would let a few callers who reach only one validator block all joining.

## Rehearsals of the whole scenario

Each has the full run's 80 relays, 100 users and 0.8 probers to a host. Datagrams were split as if there were 500 hosts, by a patch that is not kept. In the last two the validators' sockets were scaled down too, and so was
`all_port_us_per_s`, from 5,000,000. *Behind* is the share of the time that voids a run above 5%. The machines were shared with other tenants, who took 30 to 50% of the processors' time from some hosts for minutes on end.

| Relays; hosts | Busy in epoch 2: median, worst | Behind: worst | Scored in epochs 2, 3 | Payout wait, leader killed: 99%, longest | End |
| --- | --- | --- | --- | --- | --- |
| 1,033; 12 of 2 cores | 61%, 78% | 1.3% (19% in epoch 1) | 89% | 3.2 s, 3.2 s | Stopped, for the lost quorums |
| 3,555; 43 of 2 cores | 66%, 89% | 11%, and 20% in epoch 3 | 98%, 96% | 3.4 s, 3.8 s | Would have been void. Five machines were lost, the first among them |
| 2,315; 28 of 3 cores | 41%, 90% | 3.8% over both epochs | 98%, 97% | 3.4 s, 3.5 s | Not void, and no promise broken |

Those shares count relays that had left. The last run's report:

| Measure | Result | Target |
| --- | --- | --- |
| `scored_share` | 0.997 | 0.95 |
| `honest_pay_share` | **0.989** | 0.99 |
| `cheater_score_ratio` | 0.32 | 1.05 |
| `payout_wait_p99_s`, `payout_wait_max_s` | 3.4, 3.5 | 5, 30 |
| `validator_rss_gib` | 0.36 | 6 |

The cheaters' ratio is low because most scores are: `honest_score_p50` was 0.23. Probes took 15 link-seconds an epoch, against a budget of 6 for a network that is not being launched.

**We did not make the full run then.** Its budget allowed 2 cores a host, and with 3 of 43 such hosts behind, 500 would have been void for certain.

A host's time goes to relays (37%), the lab's internet (16%), users (12%), the tunnel between machines (10%) and the prober (8%), and over half of it is in the kernel. No function in our program takes over 2% of its time. What we tried:

| Change | Effect |
| --- | --- |
| Up to 6 segments in a packet on slow links | From 2.4 to 3.6 kB a packet, and perhaps a tenth less load. |
| Packets moved every 3 ms; idle relays wake less often | Not measured apart. |
| Probers go to the hosts that are fastest at the start | Little. Other tenants come and go, and in the last run the fastest host became the worst. So we did not deal relays by speed. |
| The lab's internet at real-time priority | It had been waiting behind the nodes that it woke, for a fifth of the time. On a host that was 90% busy in both epochs, its lag fell from 6.7% to 1.0%. We set this by hand, half way through the last run's epoch 2. |

The first host now tells how each epoch went while the run goes on, and hosts keep their paths warm. A lost host's relays are left out, and the checks that can do without its record are still run. We tried that by killing one of three hosts.

## Fewer and larger hosts

The plan had been 500 hosts of 3 cores, for about 890 core-hours. We had 505. That buys about 900 cores for half an hour, so we tried hosts of 8 cores with 370 relays each: 46 to a core, where the plan had 27.

| Relays; hosts with relays | Busy in epoch 1 | Behind: worst two | A validator's cores: epoch 0, peak of epoch 1 | Scored in epoch 1 |
| --- | --- | --- | --- | --- |
| 1,339; 3 of 8 cores and 1 of 4 | 35 to 63% | 0.1%, 0.0% | 0.2, 0.6 (4 validators) | 99% |
| 3,885; 10 of 8 cores | Up to 68%, but 86% on two | 4.9%, 4.1% | 0.5, 1.1 (7 validators) | 99% |

The first had its datagrams split as if there were 100 hosts, by a patch that is not kept. Both were stopped early in epoch 2. In the second we left validators 256 sockets by mistake, 1/6 of their share, and 99% of payouts took 7.7 s.

A host of 8 cores is cheaper for each relay: about 1 core for 80, against 1.23. The lab's internet has two threads there, each under 2/3 busy. The profile is flat, and its largest part is waking threads, at 50,000 context switches a second.

| Option | Effect | Verdict |
| --- | --- | --- |
| Packets moved every 6 or 10 ms, not 3 | 0 to 9% less time, and 3 to 8% | Not worth the jitter. |
| Relays on a runtime with no worker thread | Relays took 7% less time on three hosts, and 5% more on the fourth | Not kept: `tollgate` does not run so. |
| The program's code in huge pages | None that we could see, on one host | Not kept. |
| Deal members by each host's speed in a trial | It lets hosts of 4 and 8 cores share a run. Among equal ones the trial predicts little: in the first rehearsal the fastest became the busiest | Kept, with the square root of a core's speed. |
| Two threads for a validator's wire | Not measured apart | Kept. |

The two hosts that fell behind lost 20 to 50% of their time to other tenants, from the fourth minute on. No trial at the start would have found them. With 2 of 10 so near the limit, we expected 100 hosts to be void, but not to collapse.

## The full run

One run of e963318, with the scenario unchanged: 40,000 relays at a time and 41,333 in all, 400 probers and 50,000 users. **It was not void, broke no promise, left nothing out, and met all its targets.**

It had 106 hosts, not the 500 that we had aimed for. Each was a virtual machine with 8 cores, 32 GiB and 20,000 open files. The first watched, the next 7 had a validator each, and 98 had 365 to 455 relays each.
We gave the validators the 7 fastest of 21 machines in a trial, and gave back 7 slow ones of 113 to stay within the budget. On each host:

    sudo tollgate-lab run scenarios/forty-thousand.toml --form live --out /var/tmp/run --one-quiet-epoch \
        --tune validator.rate_limits.all_port_us_per_s=16000000 \
        --tune validator.rate_limits.work_us_per_s=100000 \
        --tune validator.rate_limits.all_work_us_per_s=8000000 --hosts HOST,... --host-index N

**Those three allowances are 8, 20 and 8 times their defaults.** We raised them so that relays and probers would solve no proofs of work on shared hosts, and validators took none. The defaults have not been tried at this size.

| Measure | Result | Target |
| --- | --- | --- |
| `payout_wait_p99_s` | 4.14 | 5 |
| `payout_wait_max_s` | 4.21 | 30 |
| `validator_rss_gib` | 2.24 | 6 |
| `cheater_score_ratio` | 0.36 | 1.05 |
| `honest_pay_share` | 0.997 | 0.99 |
| `scored_share` | 0.9999 | 0.95 |
| `host_behind_share`, `host_busy_share`, for the worst host | 0.012, 0.79 | Void above 0.05, 0.95 |

Users got 10.0 Gbps, which is all that they asked for, and 6 transfers in a million failed. No node died by itself. The killed validator answered 39 s after its restart.

| Epoch | Scored; median over link | Payout wait: median, longest | Hosts busy: median, worst | Behind: worst host |
| --- | --- | --- | --- | --- |
| 0, joining | None | 2.7 s, 3.0 s | 24%, 46% | 0.1% |
| 1 | 39,687; 0.19 | 3.3 s, 3.8 s | 63%, 85% | 1.9% |
| 2, with the leader killed 1 s before its end | 39,822; 0.21 | 3.9 s, 4.2 s | 60%, 80% | 2.3% |
| 3 | 39,822; 0.25 | 2.9 s, 3.1 s | 59%, 85% | 1.4% |
| 4, quiet | 39,999; 0.33 | | | |

A validator used 2.4 cores in the judged epochs, and 5.5 at most, for 10 s after the first draw. The lab's networking took 0.4 more. It kept about 13,100 connections, and refused none. The ledger reached 1.6 million channels.
Other tenants took 6% of the median host's time, and 20% of the worst's. The record came to 6.9 GB, and the first host checked it in about 20 s and 5 GB.

It cost 465 core-hours, of which 71 went on the 283 s that the machines took to start. The two rehearsals cost 27.

Four of our forecasts were wrong, all on the gloomy side: that validators would need 6 to 9 cores, that some host would void the run, that hosts would be lost, and that the check would take 4 minutes and 16 GB.
But one run on shared machines says little about the second and the third.

## What is left

Nothing broke. These are the nearest things to it, and what the run does not show.

1. **Scores are low for a long time.** `honest_score_p50` was 0.23 and `honest_score_p5` 0.07, because of [the cold start](#the-cold-start). The median was 0.33 after four epochs of probing. So the cheaters' 0.36 is no test of the score:
   it is 1.6 times the honest median, though the two are not the same statistic. Traffic leans to small links too. The quarter with the smallest earned 1.5 times the mean for each Mbps, and the largest 0.7.
2. **The payout wait has 0.8 s to spare** with the leader killed, and with no flood.
3. **Three measures with no target here look poor.** Probes took 14.9 link-seconds an epoch, where `driftway.toml` allows 12. The less busy half of relays had 0.988 of their pay at the end. `ring_net_gain` was 6,837 units, the price of about 7 kB, where `cheaters.toml` allows 0. It counts probes that no report named, and we did not trace them.
4. **A validator's memory was still growing**, by 0.1 to 0.2 GiB an epoch, after 5 epochs.
5. **Users' traffic was 1/40 of Driftway's**, and only 2,000 users had the network file. Hosts have not been tried above 107.
