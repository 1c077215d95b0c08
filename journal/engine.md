# The engine: what we took from Commonware, and what we left

## The problem

Validators must agree on an order, keep it on disk, change membership while running, and sign results
with one key that outlives them. We did not want to write a consensus protocol.

Before we began, Commonware 2026.10.0, Malachite, aleph-bft, hotstuff_rs and CometBFT were compared on
paper, and Commonware was tried: four processes ordered 60 MB/s and came back from `kill -9` in two
seconds. It was the only one with threshold keys, resharing and a deterministic simulator. The others
were compiled at most, and never run. That trial also left a list of traps, and three shaped this crate:
a rolled-back validator voted twice ([amnesia-guard.md](amnesia-guard.md)), a wiped one was useless for
two of the engine's epochs ([keys.md](keys.md)), and the generics cost 8 CPU-minutes to compile.

## What is ours

The trial recommended all of Commonware's stack. We use simplex, the marshal, the authenticated network,
the journals and the key-sharing arithmetic, and none of its `glue`:

| Left out | Why |
| --- | --- |
| `glue::stateful`, QMDB | The ledger is in memory, and made durable by the log and snapshots. |
| `glue::dkg` | It carries one key and we have eight. Its own documents warn that three stores must be restored to the same point, or it rejects valid blocks; we are restored from old disks on purpose. |
| Threshold votes | See below. |
| The epoch multiplexer | It drops messages for an era that has not begun here, so a fast first leader costs a timeout. Our lanes hold them. |

The decision that made the rest small is that **the engine stores no replicated state**. Committee, keys
and handover are a pure function of the log, and travel inside the application's snapshot. Restarting,
replaying and jumping to a peer's snapshot are then one operation: go on from this bookmark.

## Votes are Ed25519, though certificates are threshold BLS

The trial used threshold votes, for a constant-size finalization under the network's key. But a
finalization certifies a block's input, and users need its outcome, so validators sign a checkpoint
afterwards anyway ([certified-outcomes.md](certified-outcomes.md)). That leaves threshold votes with only
costs: about 1.1 ms a certificate against some 50 µs a signature (the trial's figures), no vote without
a share, and no proof of who voted, which the amnesia guard needs. We did not build both. Even as it is,
BLS was about two thirds of the simulation's CPU.

## Figures

`cargo run --release -p tollgate-engine --example bench -- VALIDATORS [ROUND_TRIP_MS]` runs them all in
one process, with real sockets and files, and has every block certified. One quiet 8-core VM, 10 s
windows. The time is from proposal to certificate. Ranges are over three runs; the rest are single.

| Validators, round trip | Payload | Blocks/s | p50 ms | p99 ms | Cores each |
| --- | --- | --- | --- | --- | --- |
| 4, loopback | none | 6.6 | 7-9 | 11-13 | 0.04 |
| | 1 KiB | 38 | 7 | 14-24 | 0.19-0.20 |
| | 1 MiB | 38 | 11-12 | 36-42 | 0.35-0.41 |
| 7, loopback | 1 KiB | 38 | 9 | 18 | 0.20 |
| 16, loopback | 1 KiB | 38 | 20 | 60 | 0.28 |
| 7, 140 ms | 1 KiB | 6.7-6.8 | 296-297 | 303-371 | 0.04-0.05 |

Busy blocks are held to 40 a second on purpose: each costs every validator 5 ms of CPU, whatever it holds.

| Notes in a withdrawal | 4 validators, notes/s | 7, 140 ms | 16 | CPU a note on each of 4 |
| --- | --- | --- | --- | --- |
| 1 | 3,600-4,000 | 2,700-2,800 | 1,500 | 430-490 µs |
| 8 | 7,100-7,600 | 4,800-5,200 | 2,400 | 250-270 µs |
| 64 | 9,400-9,500 | 5,000-5,600 | 2,500 | 205-210 µs |

Those are for all the validators on the same eight cores. The last column is what carries over: a core
on each validator signs 2,000 to 5,000 notes a second.

## Tried and removed: proposing before the parent is notarized

Simplex can let a leader build on its predecessor's block as soon as it has seen it. Commit f4b53e8 does,
and 870e93c removes it. Seven validators at 140 ms, 1 KiB blocks, three runs each in turns:

| | Blocks/s | Proposal to certificate | Mean wait for the next block | Cores each |
| --- | --- | --- | --- | --- |
| Waiting (kept) | 6.7-6.8 | 296-297 ms | 74 ms | 0.043-0.047 |
| Pipelined | 12.9-13.1 | 298-301 ms | 38 ms | 0.077-0.096 |

Twice the blocks looks like a great deal, but blocks are not what we are short of: they carry digests. An
acknowledgement comes 35 ms sooner in 370. For that, each leader must trust the one before not to
equivocate, or lose its own turn.

## A dead leader costs one or two seconds, not one

The aim was one timeout. Simplex skips a leader only after a silence longer than the timeout for votes,
which must itself be longer than the leader's. With 1 s and 1.5 s, a dead leader is waited for once at
140 ms (1.2 s) and among 16, but twice among four or seven on loopback, where its turn comes round at
once. A new era's simplex also starts with no idea who is alive, so one era in `n` begins with a wait;
two of four runs had a third pause, probably that. Tighter timeouts would trade this for the next problem.

## Wrong guesses

- **That fixed timeouts would do.** With 600 ms round trips and 400 ms syncs, the simulation finalized
  no block in two minutes: every view timed out, for ever. Timeouts now double when views pass with
  nothing final. Simplex cannot change them as it runs, so it is restarted.
- **That a slow tail was the machine's load.** Over one certificate in a hundred took 515-650 ms, which is
  the retry interval. Parts that arrived while their statement was being hashed were thrown away. The
  p99 is now 11-24 ms (236 ms once, in a fourth run's first window, when it is the slowest of 68 blocks).
- **That a panic says what went wrong.** Commonware answers every storage error with a panic, and we
  sort them by their text into "damaged: set the log aside" and "failing: stop". One of them, `failed to
  initialize verified archive`, has lost its cause, and is what a restart on a full disk produces. It
  would have thrown away a good log. A test write now comes first; on a full tmpfs the validator stopped
  within 0.1 s four times out of four, refused to start while full, and kept its log.
- **That the panic on a full disk was Commonware's.** A restart was once seen to exit with 101, and we could not make it do so again.
  `scripts/full-disk` leaves from 0 to 64 pages free at a first start, a restart, while running and just before a snapshot: 96 trials.
  One gave 101, in both of two sweeps: no page free, and the node's own *log* on that disk. `eprintln!` panics when it cannot write, and so does
  the logger's report that it could not. With those gone, 72 trials ended with status 1, and 24 ran on in what pruning freed. All 96 came
  back, voted and showed the right epochs, and none set a good log aside.
- **That only blocks care what time it is.** Commonware times its timeouts and rate limits by the wall
  clock. With the clocks of a devnet stepped back ten minutes, it made one block in ten seconds, and
  none after they were put right. The simulation could not see this, having no sockets and one clock
  for its runtime; we found it by asking what `SystemTime` does in a rate limiter. Commonware now gets a
  clock that only ticks, and the same trial makes 65 blocks, and then 80. Its test came later, since it has to stand in for
  `clock_gettime` in a process of its own.
- **That a log which goes on is enough.** After every validator booted in 1970, blocks came but their time stood still, so no epoch ended
  until the clocks were set: catch-up took 2.14 epochs. A clock over a day behind the log now counts on from the last final block,
  less the half second that a liar may have added. The time spent down is still lost until then.
- **That an empty list of recipients means "not sent".** See seed 1998 in [simulation.md](simulation.md).

## Read again, as an enemy

| What one liar, or a stranger, could do | What became of it |
| --- | --- |
| **Keep a wiped validator from catching up for hours**, by answering each chunk just inside the 5 s limit. An epoch's file may have 1,024 chunks, and a snapshot's window waited for its slowest. | Laggards are asked last, and a whole file has a time limit that doubles. The test never finishes without it. |
| Ask again and again for paid notes or old epochs to be signed, on every thread. Mere candidates could too. | Three threads for each peer. [Tested later](floods.md#four-limits-that-had-no-test), as were the next three. |
| The same from the public port, in front of everyone's withdrawals. | Waiting notes are shared out by address. |
| Send 4 MB reports of empty lists 32 times a second, decoded on the task that delivers final blocks. | Dropped unread, unless a floor is wanted. |
| Fill the public port and hold 512 handshakes on the other, so that the next file cannot be opened and the validator stops. | 2,048 descriptors are kept back, not 512. |
| Hold those handshakes, so that validators cannot reconnect. | At first a stated limit. Now [a password comes first](floods.md#the-validators-own-port). |
| Have blocks read from disk 8,000 times a second. | Left. Not measured. |

We found nothing in the dealing, the ceremony or the combining of signatures.
