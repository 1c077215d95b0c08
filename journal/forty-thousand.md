# Getting ready for 40,000 real relays

`scenarios/forty-thousand.toml` has not been run whole. This entry has what rehearsals showed, what was changed, and what breaks next.
Every figure is from one run, on virtual machines joined by tunnels.

## What a relay costs

`tollgate-lab swarm` runs real, idle relays, 1,000 to a process, each with its own /24 and its own connections. *Swarm* below is
20,000 of them and 4 validators on one machine of 8 cores, with 300 s epochs. Each validator had 8,700 sockets: half of what a limit of 20,000 files leaves.

| Cost | Measured | At 40,000 |
| --- | --- | --- |
| Joining: a prefix certificate, a bond, an announcement | 5 to 8 ms of every validator | 200 to 320 core-seconds each |
| Handshakes at a validator, when sockets are scarce | 440 a second (swarm); 60 to 100 (live, 4,000) | About 900 a second |
| A validator's processor | 0.5 core (swarm); 0.42 and 0.57 while probing (live, 2,000 and 4,000) | 3 to 4 cores, by a line through two points |
| A validator's memory | 0.6 GiB (swarm); 0.31 (live, 2,000) | Under the full form's 2.8 GiB |
| The draw | Relays never fetch it; only probers do | About 3 MB for each prober, by the size of a row |
| A prober's duties | 900 relays an epoch at every scale | The same, but see [the cold start](#what-breaks-next) |
| A relay's process in the lab | 23 MB of its own before it starts, at full size | 2.2 GB for a host of 80 |
| The lab's record and observations | 143 and 64 MB (live, 2,000 relays, 3 epochs) | About 6 GB and 1 GB; the record packs to 0.28 |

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
and the leader killed a second before the judged epoch's end. It was shortened to two epochs of 270 s. **So 80 relays to a core is too many, and 40 is enough**, at 50 hosts.

By reading we also found, and mended: hosts gave up on the first after 900 s, which a drain can take; all relays started at one instant; every relay sent the lab
samples of its flows; hundreds of hosts waited for the first one's last checks; and one table took quadratic time.

## The full run

508 hosts with 4 GiB a core: the first has 8 cores and watches, the next 7 have 8 cores and a validator each, and 500 have 2 cores. On each, with 20,000 open files:

    sudo tollgate-lab run scenarios/forty-thousand.toml --form live --out /var/tmp/run --hosts HOST,... --host-index N

That is 1,064 cores for 25 or 30 minutes, as the drain takes one epoch or two: 440 or 530 core-hours, and 18 for each minute that the hosts take to start.
The 500 end first, and can be given back while the first host checks the record.

## What breaks next

1. **The cold start, for certain.** A score needs long pulls, and here all 40,000 relays are new at once. Three pulls of 26 s at a mean of 18 Mbps come to 55 Tbit.
   400 probers of 150 Mbps have 11.6 Tbit an epoch for pulls. At a fiftieth, 18%, 42% and 65% were scored after one, two and three epochs of probing, and at a twentieth 15% and 40%.
   So `scored_share` (0.44 at a fiftieth) and `honest_pay_share` (0.60; the rest is held, not lost) will miss on any hardware. A network that replaces 5% an hour never meets this. It takes
   about four more epochs of warm-up, or a rule that gives a capped score before the pulls.
2. **Retries in overload.** A relay that gets no answer asks every validator, and asks again within 0.7 to 3 s: for its payout, the ledger's time and its announcement.
   With more relays than sockets, each try is a new connection. The swarm made 28,000 a second. 40,000 relays that joined in 150 s, on the same 8 cores and with the old rule,
   brought the validators to a standstill. A halt of the ledger would do the same to real ones, and is untested at this size. A budget of retries in the uplink, or QUIC, is the next step.
3. **More hosts, smaller batches.** From 10 hosts to 50, at 80 relays each, the mean load rose from 78% to about 87%, with a newer build too. We do not know what 500 do.
   A network that sets up its paths between hosts on demand may also delay connections.
4. **One lost host** of 508 loses its part of the record, and then the checker is not run.
5. **The draw** is 170 MB from each validator, at the moment when it answers payouts. That grows with the square of the scale, so no rehearsal felt it.
6. **The first host** has checked 143 MB of record, in a few seconds. It has never checked 6 GB.
