# How the live lab is built

**The problem.** Scores can only be judged on links whose true speed we set, with thousands of users who
each have a round trip, a loss rate, a clock and a disk. Our kernels have tbf but no netem, some have no
nftables tool, and several runs have to share a machine and be killable at any moment.

## Delay and loss: a forwarder of our own

| Option | Why not |
| --- | --- |
| netem | Missing here, and a round trip for each of 2,000 users would be 2,000 queues and filters |
| vde wirefilter | Two processes for each link. An earlier trial carried 42 Mbit/s through one |
| A proxy in user space, at the socket | It ends TCP, so loss and round trips no longer reach the congestion control under test |
| **Packets between TUN devices** | Chosen |

Only the last was built. Speed stays with the kernel: tbf on a router of each relay's own, since shaping the
sender's device had given 0.34 Mbit/s of 5 in that earlier trial. The forwarder passes up to six segments
as one packet. On one 8-processor machine, `busy-honest` (1,500 users, 83 relays, 24 seats, 480 Mbps of
goodput, which crosses the forwarder twice) kept the processors 79% busy, validators included, and the
forwarder was over 25 ms late for 0.2% of the time. The price is that a lost packet is up to six segments.

Having every packet in hand paid three more times. Partitions need no firewall. Probe bytes are counted
on the wire. And many hosts came almost free: a packet for another host goes into a UDP datagram, which
also works on networks that drop foreign source addresses. The first run on two hosts needed no fix.

## Users: a thread each

Sharing one runtime among users is cheaper, but then a user cannot be killed (its tasks belong to nobody),
paused, or given its own clock. With a thread and a runtime each, those are dropping the runtime, blocking
the thread, and a thread-local. 1,500 users took 1.0 GB and about two processors.

We had not thought of open files. A user costs five before it has a socket, and one more for each
validator: 17,000 for 1,500 users, where the limit was 20,000. And 50,000 users could not each hold a
socket to every validator either. So only the first 2,000, or as many as fit, get the network file; the
rest come by invitation, as real users would. Beyond about 2,300 members a host needs a higher limit.
Several user processes on a host would lift that, and are not built.

## Power loss: ask the file system

A shim that tracks which writes were synced would be our own model of a disk, with our own mistakes, and
would miss anything that it does not intercept. FUSE would be the same model one floor down. ext4 has an
ioctl that shuts it down without flushing anything, made for testing file systems. So a member that is to
lose power gets ext4 on a loop device, mounted with `noauto_da_alloc` so that a missing sync before a
rename is not forgiven. The same device gives a real ENOSPC. It does not tear sectors or reorder writes
inside the device.

Clocks and slow syncs do need interception. `LD_PRELOAD` would have meant building and shipping a second
artifact, and cannot tell users apart; the lab's program just defines `clock_gettime` and `fsync` itself.

## Cleaning up: own nothing

Named namespaces and a cleanup handler fail at `kill -9`, and clash between runs. A run is instead the first
process of a PID namespace, and its network namespaces have no names. There is no cleanup code.

## Mistakes in the lab itself

- `node_rejoin_epochs` came out as 8.0. A relay had outlasted a full disk without dying, so it never said
  again that it was answering. Nodes now say so whenever their host calls.
- The first host had a validator, so "all validators lose power" would have taken the record with it.
- Seats at first fetched from their own hosts, as `tollgate prober` does by default, which showed that relays
  can tell probes by their destination. Through exits they now fetch from the users' origins (28a4ade), which
  stands for a seat that sets `files`. So the lab's figures flatter a seat that does not.
- **Payout waits of 42 s that were not there.** With validators' clocks up to 0.5 s fast, an epoch truly ends that much before
  its `end_ms`. Receipts that came in between were rightly counted in the next epoch, and we charged them a whole epoch's wait. The cutoff
  and the start of the wait now both move by the fastest clock's error; the checker's author reviewed that. One record went from 45.5 s to 5.9.
- **The same again between hosts.** `busy-honest` on two hosts gave 58 waits of 62 s out of 551. We first blamed full
  queues. But all 58 were on the second host, for receipts stamped 1 to 17 ms before the end, which points to that host's clock being behind.
  The stamp is taken after the relay has booked the receipt, so the relay must have swept before the end by its own host's clock. To be sure, we
  ran two hosts with 25 s epochs and put the second's clock back. At 1 ms and 40 ms no wait passed 2.8 s, and at 150 ms it was 27.1 s. Hosts now
  measure themselves against the first, and the same run gave 2.3 s. We do not know the first run's offset, so this shows the cause only by
  its effect. A relay whose *oscillator* gained could do the same for real, and now counts the ledger's time 200 ppm slow.
- **We funded 62,500 users in the genesis.** Every invited user downloads the genesis, so each fetched 2.7 MB through a relay. On
  108 hosts that used up the validators' allowance for free requests (18 million refusals each), the mint starved, and users got 1% of
  their demand. Big worlds are now funded from a snapshot (3602f9e). The weakness that it showed is real: a large genesis is expensive.

## What the first full-size runs found in Tollgate

- **A death spiral.** In `bad-night` at half scale, a relay with a low score called itself crowded, its users moved, every new channel
  queued for a burst, turns got under 1 Mbps, and more scores fell. The median score was 0.011 of the link and pay 0.75, with 12,000
  channels for 500 users. It took ten short epochs to develop, and no test of one part had shown it. Fixed in 1899624 and in the client.
- **Audits crushed busy honest relays** (`honest_score_p5` 0.12): an audit got one user's share of a full link, and that became the score.
- **A validator whose clock stepped back went mute** for the length of the step, so that one more fault halted the ledger (8eb697b).
- **Relays that were not exits were never scored**: only 20 of 51 relays were.

## How a run is shared among hosts

Each host works out its own share from the scenario. With at least twice as many hosts as validators,
the first only watches, and the next get one validator each, so make those the big ones. Hosts need TCP and UDP ports 7400 to 7403 (`--port`) open among them and to nobody else. They exchange
packets and data, never commands. The first host founds the network and writes the report.

Each host measures its clock against the first's as the run starts and every 20 s, and keeps every node of its own within about 2 ms of it.
A packet for another host waits out its delay beside others, in one datagram, so members on different hosts are at least 8 ms apart each way.
The founding relays start at 300 a second, or faster if that would take over 0.75 of an epoch. Only the first 2,000 relays show the lab their flows,
for `probe_detection_auc`. Hosts with no validator end before the first host's last checks, and can be given back.

Soon after each epoch the first host says how busy the hosts were, and how long relays waited for their payouts, so a run that is already void can be stopped. `--one-quiet-epoch` saves the second quiet epoch, and counts
pay that is still held as not paid. If a host is lost, its relays are left out of scores and waits, the checker runs only the checks that do not need the whole record, and the report says so. Hosts send each other a keepalive every 10 s.

A run on more than 16 hosts spares its slowest ones. Hosts are timed as it starts, and get members in proportion to their cores and to the square root of each core's speed. TCP puts up to 6 segments in a packet even on slow links, packets are moved every 3 ms rather than every 1, by a real-time thread, and relays and users
start as slowly as the warm-up allows.

A host that has only a validator may really crash or lose power. Start the same command there again,
and it takes the run up with whatever its disk has kept.

## Real power loss

`bad-night` ran three times on 14 virtual machines, with each of the 7 validators alone on one. The lab's own power cut and full disk for
validators were replaced by real ones: the machines were stopped dead and lost their unsynced writes, twice all seven at once and once
one, and one machine's disk was filled for 28 s. Everything else, the lying validator included, was as in the file, except that there was
no control run. Relays' power cuts were the lab's ext4 ones.

| Commit | Violations | Honest pay | Longest payout wait | Catch-up, epochs | Rejoin, epochs |
| --- | --- | --- | --- | --- | --- |
| 5a79a5f | 0 | 1.000 | 44.8 s, by the mistaken measure above | 0.67 | 0.14 |
| 3602f9e | 0 | 1.000 | 6.3 s | 0.62 | 0.11 |
| 1b737c7, with pledges and the new overtime | 0 | 1.000 | 4.6 s | 0.44 | 0.11 |

A host's notes do not survive its power cut, so rejoin times are only those since each machine's last cut. The first run also showed a
validator that was restarted on a full disk exiting with a panic, 52 times of 56, instead of with its named error. The third did so 41 times of 50:
we had mended that in `tollgate`'s logging, and not in the lab's own, whose log was cut off mid-line by the same full disk. The lab now does as the program does; we did not fill a real disk again.
The lab does not know when real faults happen, so its catch-up is of its own faults only. The longest wait covers the real ones too. An attempt just before the third was stopped
before any real fault, to take in a last change to the engine.
