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
