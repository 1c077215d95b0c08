# Simulating the data plane

## The problem

Promise 5 was the one promise still broken, and its fixes read "likely, and not shown" ([stalls](stalls.md)). Client and
relay read clocks in 114 places and opened their own sockets, so a stall could be seen only in a live run, once.
[The reference page](../docs/lab.md#the-simulation) says what was built. This says why, and what it found.

## Turmoil, or a network of our own

We did not build the turmoil version. An earlier trial had run the tunnel under turmoil 0.7.2, and it replayed. But its
TCP is a reliable message queue with latency: no link rate, no queue, no retransmission timer. The stalls that we were
after are made of exactly those. In the end most failing seeds of the later runs involved a full queue or TCP's backoff.
It also needs `--cfg tokio_unstable` to seed `select!`, which would have applied to the shipped program too.

We kept its shape, one runtime for each host, and wrote about 1,300 lines of links and TCP.

| Choice | Rejected | Why |
| --- | --- | --- |
| A runtime for each process | One runtime, with the host in a task-local | Every `tokio::spawn`, and hyper's, would have needed a wrapper. This way a kill is a drop. Stepping 12 idle runtimes through 10 minutes costs 0.3 s. |
| Replace `clock_gettime` | Tokio's paused clock | `cargo build --workspace` unifies features, so `test-util` would be in the shipped program. And h2 reads the standard clock. |
| Replace `getrandom`, with a process for each seed | `biased` on every `select!`, and ordered maps | `watch` also wakes its waiters in a random order, and Tokio seeds itself from a static counter. No key generation in the product can be seeded. |
| A `Host` trait, always compiled | A Cargo feature | It would be unified into the shipped program anyway. That program has the trait and no implementation of it. |
| The real ledger behind a stand-in for consensus | Real validators | They run on Commonware's executor, and have their own simulation. The data plane sees only whether blocks come. |

Two things still leaked. An ECDSA signature is 70 to 72 bytes long, by a nonce from AWS-LC's own entropy, so simulated
certificates are Ed25519. And hyper's `date` header came from the real clock and changed HPACK's sizes. A diff of two
`--log trace` runs found it at line 65,857.

**Cost to the real path.** A 5 GB metered download on loopback, 6 runs of each commit in turn on a quiet machine: the relay
used 0.963 CPU seconds a gigabyte before the `runtime` crate (0.938 to 1.052), and 0.967 after (0.952 to 1.010).

## The TCP model against Linux

Endless BBR flows through a `tbf` queue, with a 100 ms round trip, for 40 s after 15 s of warm-up. One run each.

| Link, queue | Flows | Goodput, Linux and model | Retransmitted, Linux and model |
| --- | --- | --- | --- |
| 2 Mbps, 60 ms | 4 | 1.90, 1.93 | 17%, 23% |
| 2 Mbps, 60 ms | 16 | 1.93, 1.92 | 25%, 38% |
| 10 Mbps, 30 ms | 1 | 9.35, 9.65 | 0%, 0% |
| 10 Mbps, 30 ms | 4 | 9.33, 9.68 | 10%, 15% |
| 10 Mbps, 30 ms | 16 | 9.51, 9.67 | 18%, 26% |
| 10 Mbps, 350 ms | 16 | 9.70, 9.61 | 18%, 28% |

The model is harsher, and more so for small packets: `tbf` lost at most 1% of pings, since they fit where a full segment
does not, while the model's queue drops them like any other. We left it so.

## What it found

Each row is a run from seed 0 or in blocks of consecutive seeds. The checker changed between rows, as the next section tells.

| Client and relay | Seeds | Failing | Longest stall of a seed, p95 and p99 |
| --- | --- | --- | --- |
| Twelve rules for leaving a relay, and the old scheduler | 2,000 | 4.7% | 27.3 s, 41.8 s |
| The pool of paths, first draft | 1,000 | 5.0% | 26.5 s, 55.8 s |
| The pool as it landed, and the new scheduler | 2,000 | 1.1% | 13.5 s, 24.7 s |
| With resumption, now also held to `Interruption` | 2,000 | 1.5% | 10.6 s, 17.9 s |
| With the fixes to rerouting below | 1,998 | 1.0% | 10.6 s, 16.7 s |
| With credit kept for the next session, and the model's receive buffer autotuned | 2,914 | 0.55% | 8.6 s, 12.1 s |
| With keepalives to sites (`c896db7`) | 10,000 | 0.26% | 8.7 s, 12.6 s |

| Cause | Fix |
| --- | --- |
| The scheduler's task spun on a debt of under a nanosecond, which `Bucket::wait` rounded to zero. It hung 8% of seeds; on a real clock it would have passed unseen. | The wait is at least 1 ns. |
| With two hops and no ledger, a first hop that was waiting for a channel reserved the only exit, and the prepaid first hop was never dialled again. | It does not compete with prepaid routes. |
| An idle exit behind a spent first hop barred every other way to it until its next keepalive. | It needs another way at once. |
| A client that rebooted left its whole credit window in a dead connection. The channel had 14 MB left and gave nothing, and without the ledger no other could be opened. | A session leaves 1/16 of its free credit to the next. It costs 6% of the first window. |
| A path whose relay had declared it starved still counted as good, so no other was built. | It is a last resort. |
| One failed detour closed a session after 4 s, while its own first hop was still being resumed. | That first hop counts as a way back. |
| A session could not move to another first hop while a mere attempt ran through it. | Only a connected exit holds it. |
| With two hops, a user whose first hops were all blocked never dialled its one prepaid exit, and so could never reach the ledger. | It does after about 35 s, if it knows another exit. |
| An overloaded relay's connection to the validators ran CUBIC among BBR flows, and moved 3 segments a second for all users' top-ups. | It uses BBR. |
| An exit's request to a site was lost 7 times running, and then waited a minute. | Its backoff is capped, where the kernel allows. |
| An exit's address changed. Its sessions were resumed, but its connections to sites were dead, and silent for ever. | They have keepalives, and end after 75 s. So does one whose site reads nothing for that long. |

A wrong fix: we first counted a starved session as having no money. That took away the trickle on which small requests
had been getting through.

## Where the checker was wrong

The bounds (30, 60 and 90 s) were set before the first run, and have not moved. Four other things changed after seeds
failed, and each lets some runs pass that did not before.

1. **Two hops.** It demanded any funded pair of relays. But showing an exit's channel to that exit directly tells it whose
   destinations it saw, so a channel now keeps its role. This accounted for most of the first draft's 5.0%.
2. **Funds.** Bytes that a relay sent into a broken connection use up the deposit, though they are never signed for. Up to
   one credit window is now taken off. A channel with more left than that must still work, which is how the reboot was found.
3. **Sampling.** Reachability was looked at every 100 ms, so a connection that failed 40 ms into a fault was blamed.
4. **The receive buffer** was a fixed 2 MiB. An exit could then queue 100 s of data at a slow first hop. It now starts at
   128 KiB and is autotuned, as in Linux.

## Relays that throttle

`--throttle 0.3` makes a market of eight relays. Two give probes their whole link and users 0.3 of it, so all score about the
same. Seeds 0 to 11, about 29,000 transfers a row.

| Client | The two throttle | Their share of users' bytes | Large transfers, p50 and p95 |
| --- | --- | --- | --- |
| Twelve rules | No | 30.6% | 3.1 s, 6.9 s |
| Twelve rules | Yes | 29.3% | 3.6 s, 11.9 s |
| The pool of paths | No | 25.8% | 3.3 s, 8.4 s |
| The pool of paths | Yes | 13.5% | 3.6 s, 12.0 s |

The old client paid a throttling relay as well as an honest one. The pool halves its pay, but its users' transfers are no
faster. The relay's scheduler also differs between the rows.

## What is left

This is how it stood then. [The last failing seeds](last-failing-seeds.md) goes on from here.

The goal was 10,000 clean seeds, and it is not met: at `c896db7`, 26 of seeds 0 to 9,999 fail.

| Property | Seeds |
| --- | --- |
| `Stall` | 3160, 3429, 4901, 5041, 7174 |
| `CutOff` | 1265, 3525, 4165, 4901, 9677 |
| `Interruption` | 960, 1609, 3581, 4798, 5397, 6918, 7020, 7133, 7642 |
| `Lockout` | 1919, 4600, 4901, 6354, 9592 |
| `Hang` | 3241, 3429, 7583, 7947 |
| `Metering` | 1428 |

In seed 1428 a user that uploads over two hops signs for 24.6 MB, where the checker allows 23.5. We have not found why, nor
read most of the others. The failures that we did read, in this run and earlier ones, have these causes:

- A stampede of 27 users on one funded relay of 2 Mbps, where some handshakes lose to the queue for over 30 s.
- With two hops: a newcomer whose only first hop cannot reach the ledger; a user whose switch to its prepaid exit takes just
  over 60 s; and a relay that is one session's exit and another's first hop, so that neither can move.
- A session that gives up after one redial has timed out on a very lossy link.
- TCP's own backoff, on kernels where it cannot be capped.

The test command runs 200 seeds. It holds every one to the properties on money and bytes, and only counts those that fail on
service, since any change to the data plane draws them anew.

In 122 of the 10,000 a user with two hops exited through a relay that it had dialled: the client forgot a call that failed,
though the relay saw it. The simulation counts these, and does not yet fail them. The client has since learnt to remember
greetings that fail; that was not run at scale.

## What a seed makes

| | |
| --- | --- |
| Relays | 3 to 5, at least 2 of them exits. Uplinks of 1.5 to 12 Mbps with queues of 30 to 350 ms. A third claim 3 times their link. |
| Users | 3 to 5, and up to 12 more for each `Stampede` fault. Each starts from an invitation, with `hops` of `auto`, `one` or `two`, and first channels of 4 to 64 MiB. Round trips to relays are 30 to 720 ms, and a third of the users lose 1.5% of their packets. |
| Traffic | A small request every 1 to 3 s, with pauses of up to 30 s; and besides that pages (2 users in 5), long downloads (1 in 5) or long uploads (1 in 5). Half of the users also have one of four harder habits: 25 to 60 connections at once, a download that is cancelled every few seconds, long transfers that are given up, or uploads to several sites that stop reading for 10 to 60 s. A long upload ends with a shutdown, which its site waits for. |
| Ledger | Epochs of 60 s, or 10 minutes in a quarter of the seeds. Another quarter have 3 probers, and so do 2 in 5 of the former. Those begin with the second epoch, and so have pulls of the real length. |
| Clocks | Each machine's wall clock is up to 2 minutes wrong. |

Four seeds in five have a partition of 40 to 120 s, in which the validators have no quorum or relays
cannot reach them. In one of 8 such partitions a relay moves within its IP prefix. In one of 8 without a quorum, users switch off and 1 to 4 days pass before it goes on. Every seed has 3 to 8 further faults, which overlap freely:

| Fault | What happens |
| --- | --- |
| `NoQuorum` | The validators answer what one of them can, and make no blocks. |
| `Separate` | A firewall drops or resets the packets between two groups: a censor, a split of the whole network, or one machine's outage. |
| `Congest` | A machine keeps as little as 5% of its uplink, and loses up to 15% of its packets each way. |
| `Stampede` | Every user runs 4 downloads at once, and newcomers arrive. |
| `Restart` | A relay or a client is stopped, killed or rebooted, and starts again from its files. |
| `ChangeAddress` | A relay or a client moves to another IP prefix, and nobody is told. |

## The properties in full

The simulation knows which machines can really reach each other, and what is left in each channel. So it
knows when a user could be served, whatever the client believes. Loss and congestion excuse nothing.

| Property | A violation is |
| --- | --- |
| `Stall` (promise 5) | An active user gets no byte for 30 s, though all that time it has a reachable path with funds at every hop. A client that has just restarted counts, and the ledger may be away. |
| `CutOff` (promise 5) | A connection ends in an error after less than 30 s of silence, though its relays were up, reachable and funded throughout. |
| `Interruption` | A connection ends in an error, though some funded path to its exit was reachable throughout: another first hop, or the same one from the user's new address. |
| `Lockout` | An active user gets no byte for 60 s, though all that time it could buy channels to a reachable path of relays that it knows. |
| `Hang` | A connection stays open and silent for 90 s, and is not waiting for funds. |
| `Exposure` | With `hops = "two"`, a user exits through a relay to which it has sent a SYN, pays one relay on one channel both before and after that, dials its last exit, or dials an exit that it has prepaid, unless it has got nothing for 30 minutes and has another. |
| `Integrity` | A byte differs at either end, or a download or an upload goes on past its end, or was cut short and ends without an error. |
| `Receipts` (promise 1) | A channel's saved total falls, or is under one that was acknowledged; or a relay's payouts do not add up to what was saved. |
| `Overpayment` (promise 2) | More is saved or paid than was signed or deposited. |
| `Conservation` | After some block, the supply is not what was issued. |
| `Claims` | A receipt that a relay accepted never reaches the ledger. A relay that is killed may lose its last 5 s. |
| `Metering` | A user signs to an exit for one byte more than its applications moved there, and up to 128 KiB for each stream that they hung up on, if the site had sent that, and the first 32 KiB of one that a proxy sent ahead and no exit answered. Or to a first hop for more than its sockets exchanged with it. Or in all for over 1.1 times what they moved on each hop, or under 0.9 times what they downloaded, give or take 1 MiB; each cancelled download allows 128 KiB more, and 1 MiB at a first hop, if that much came. |
| `Crash` | Anything panics, or a run takes 120 s of CPU. |

Three things limit what a user is owed:

- **Funds** are at least 256 KiB unsigned at a relay.
- **A relay that has moved** is out of a user's reach until the user pays it again, 30 s or more after the move, or both have had the directory for 60 s and a quarter of an epoch. A new IP prefix also takes a quorum.
- **With `hops = "two"`**, a channel at an exit that the user has never dialled serves only as an exit, and any
  other only as a first hop. Otherwise one relay would learn both the user's address and its destinations. A SYN that was lost
  counts as a dial, since its sender cannot tell it from one that was ignored. A path whose first hop is a prepaid exit is owed after 32 minutes, not 60 s ([why](bugs/bug-n26-locked-out-beside-prepaid-exits.md)).
  A user who has dialled every exit that it knew is owed a path to any other.

The tests plant nine bugs (`src/bugs.rs`), and each must be found. They are built from the parts that any
embedding program may replace, so the nodes have no switch for them.

## A seed that did not replay

The replay test failed three times on a loaded machine, so we first looked for a thread or a real clock. Load had nothing to do with it. A validator's TLS key comes from a generator that
cannot be seeded, the certificate's serial number was a hash of that key, and for 1 key in 256 it encodes a byte shorter. The cause was found by reading. With a fixed serial number, 450 runs of a seed that had differed gave one digest.
