# The relay's speed and memory

## The problem

A paid relay should cost a volunteer no more than an unpaid one. The yardstick is shadowsocks-rust on
loopback, in turns, one gigabyte through curl. [The baseline](baseline.md) had 0.64-0.88 of its speed for
1.34-1.81 times its CPU, and a later first byte.

## What was designed in

- One task serves a connection and all its streams.
- A stream has a buffer only while there is data in it. It asks for credit, reads and sends in one step, so
  an idle stream holds no credit, no turn and no memory.
- The scheduler hands out turns of up to a megabyte, so the shared lock is taken once a turn, not once a read.
- A stream needs no new connection or handshake between client and relay, and the request follows `CONNECT`
  without waiting for its answer.

## What the profile said

We expected the cost to be in HTTP/2 and in receipts. It was in neither: signatures were 2% of the samples, and
HTTP/2 did not show. Two gigabytes through one stream, three runs each, on a busy machine:

| Change | Gbit/s | CPU-s/GB | Page faults |
| --- | --- | --- | --- |
| Four worker threads | 5.3-6.6 | 0.98-1.18 | 166,000-366,000 |
| and glibc told not to trim its heap | 5.4-5.7 | 0.86-0.92 | 58-2,200 |
| One thread | 6.0-9.6 | 0.72-0.76 | 6,600-58,000 |
| Both | 8.8-10.3 | 0.74-0.88 | 1-574 |

A stream yields after each chunk to be fair to its neighbours, and on a runtime with several workers each yield
wakes another of them. And rustls frees its records in batches, whereupon glibc gave the pages back and faulted
them in again. So the program runs on one thread, with pairings beside it, and frees one large block at the start,
which is how glibc is told. A relay is therefore limited to what one core carries, several times the largest claim
that the network is designed for.

Smaller things: the largest step between receipts went from 1 MiB to 4, and the connection is read before its
streams run, so that a request leaves for the destination before the answer to `CONNECT` is written.

## What did not help

Reads of 64 or 128 KiB instead of 256, smaller frames, and a 2 MB queue were all no better, though the
machine was too busy then to show a difference of a few percent.

What is left is two thirds kernel, mostly the two copies and the zeroing of fresh pages, which any proxy pays.
Of the rest, the cipher and one copy are the same for both programs. Ours then has about a tenth spread thinly over
TLS records, which are 16 KiB where shadowsocks's chunks are 64, and over framing. Removing that means sealing records
ourselves, or kernel TLS, which our kernel lacks. Looking like a web server is worth that tenth.

## Where that left it

`4f2745a`, on an otherwise idle machine of 8 EPYC cores. Each row is the median of five turns, over shadowsocks-rust's.

| Run | Speed | Relay CPU | Time to first byte |
| --- | --- | --- | --- |
| 1 | 1.50x | 0.93x | 0.89x |
| 2 | 1.03x | 0.96x | 0.94x |
| 3 | 0.85x | 1.07x | 1.06x |
| 4 | 0.99x | 1.07x | 0.90x |
| 5 | 0.99x | 1.11x | 0.98x |
| Target | at least 1 | at most 1 | at most 1 |

That is level with it, and meets all three targets in two runs of five, so the target was not reliably met. On the same
machine the four-thread relay took 1.17-2.07 times the CPU in five runs. On a Xeon that was twice oversubscribed, builds from
just before this one took 1.2-1.4 times.

An idle relay had 15-18 MiB resident in all builds, and one with 2,000 clients moving 300 Mbit/s peaked at 166-171 MiB.

On 50 Mbit/s at 150 ms with 1% loss, a metered 60 MB download gets 0.95-1.00 of the same transport unmetered.
[The credit window's entry](credit-window.md) has those runs. `scripts/relay-bench` repeats them and the figures
for memory.

## A second look

Everything below was measured on an otherwise idle virtual machine of 8 EPYC cores, whose kernel uses BBR by default. Its host is
shared, and the bare cipher's speed varied twofold within a second, so builds were always timed in turns.

We expected the next gain in the TLS records, and planned to seal them ourselves. The profile said otherwise. On the relay the
copy that this would save was 3.5% of the samples, and allocation about 1%. Nor was the relay what bounded the speed.

**The client was the slower end**, at 1.2 CPU-s/GB on its one thread. It had never been given the relay's cure for glibc's
trimming, and faulted its buffers in for every frame. With trimming off it took 0.75, and a download went from 812 MB/s to 1,146.
Both programs now allocate with jemalloc, which does as well without coaxing.

**Round sizes were the relay's largest avoidable cost.** A frame is one write, which the kernel cuts into units of just under
64 KiB: 65,160 bytes on Ethernet, 65,483 on loopback. Each unit costs an acknowledgement, a wake-up and, under BBR, often a
pacing timer. A frame of a power of two, with HTTP/2's nine bytes and TLS's 22 a record, ends in a record of nine bytes and a
unit of a few hundred. We saw the timers in the profile and the effect of the size; that the one explains the other is our reading.

Medians of seven or eight gigabytes. Figures compare only within a column.

| Relay's read | Largest frame | Relay CPU-s/GB | Another run | With an MTU of 1,500 |
| --- | --- | --- | --- | --- |
| 256 KiB, as it was | 256 KiB | 0.91 | | 1.10 |
| 128 KiB | 256 KiB | | 1.01 | 1.30 |
| 255 KiB | 256 KiB | 0.87 | | |
| 63.75 KiB | 256 KiB | 0.80 | | |
| 127 or 127.5 KiB | 256 KiB | 0.74 | 0.70 | |
| **254 KiB** | **127 KiB** | | **0.63** | **0.74** |
| 508 KiB, with a queue of 1 MiB | 127 KiB | | 0.64 | |
| shadowsocks-rust | | 0.83 | 0.82 | 0.95 |

So one kilobyte less saves 30%. The first look had tried only powers of two, and concluded that size did not matter.

**The first byte hardly moved.** The client now sends `CONNECT` before its SOCKS reply, and serves a new connection before it looks
for another, which by the timeline saves about 0.05 ms, too little to show in the runs below. Timing every system call of 300 fetches shows why there is little more. Of 2.2 ms, curl and the
origin take 1.2 with no proxy at all, and the SOCKS handshake and the wake-ups are the same for both programs. About 0.4 ms is ours,
spread evenly over HTTP/2, TLS and the runtime, all running on cold caches: no function has 3% of it. That is about what
shadowsocks spends on its new TCP connection, which on loopback costs no round trip. On a real path it costs one, and we pay none.

### Tried and left out

| Idea | Result | Why not |
| --- | --- | --- |
| CUBIC instead of BBR | 0.63 CPU-s/GB against 0.84, before the frames were resized | BBR is what carries a lossy path. Choosing by round trip would help only on loopback, where no user is. |
| Sealing records ourselves | At most 5%, by the profile. Not built. | A second TLS record layer is too much risk for that. |
| Aligning records for the cipher | None. It already uses VAES. | |
| A 512 KiB read buffer in the client | None | |
| A small first read, to spare the allocator | First byte 1.01 of shadowsocks's either way | |
| One codegen unit for the tunnel, relay and client | First byte 1.03 against 1.05 | Within the noise, and slower to build. |

Not tried, and the next things to try for the first byte: link-time optimisation, which would also be paid for by every test
program, and keeping a spare stream open so that only its destination has to be sent. Neither could save a user more than 0.2 ms.

## Where it stands

Old (`1a5f124`) and new in turns. Each row is the median of five turns, over shadowsocks-rust's.

| Run | Speed, old | new | Relay CPU, old | new | First byte, old | new |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.83x | 1.50x | 1.18x | 0.78x | 0.99x | 1.16x |
| 2 | 0.92x | 1.57x | 1.04x | 0.84x | 1.07x | 1.00x |
| 3 | 0.87x | 1.60x | 1.13x | 0.72x | 1.08x | 1.03x |
| 4 | 0.87x | 1.47x | 1.11x | 0.79x | 1.07x | 1.02x |
| 5 | 0.88x | 1.52x | 1.07x | 0.73x | 1.04x | 1.11x |
| 6 | 1.20x | 1.57x | 1.04x | 0.82x | 0.98x | 1.00x |
| 7 | 0.99x | 1.51x | 1.17x | 0.79x | 1.03x | 1.00x |
| 8 | 0.92x | 1.62x | 1.14x | 0.76x | 1.09x | 1.05x |
| MTU 1,500 | 0.79x | 1.04x | 1.24x | 1.00x | 1.06x | 1.04x |
| MTU 1,500 | 0.74x | 1.46x | 1.27x | 0.75x | 0.99x | 1.07x |
| Target | | at least 1 | | at most 1 | | at most 1 |

Four more runs, of `672f960` alone, gave 1.47-1.55x, 0.76-0.82x and 0.97-1.08x. Speed and CPU are met with room, but for one run at the
smaller MTU. **The first byte is not**: it is level or a few percent behind, as before, so most runs miss one target of three.
We could not measure on a host whose default is CUBIC. There shadowsocks would pay for no pacing and we would, so expect less room in CPU.

An idle relay has 16.0-16.1 MiB, and one with 2,000 clients 184-192, up from 166 with the system's allocator.

On the lossy link, ten metered downloads of 60 MB got 0.79 once, and otherwise 0.92-1.02 of the unmetered speed. Ten of 5 MB got 0.75-1.13,
with a median of 0.89. Both are worse than the first look's. We did not find out why. Frame sizes should not matter there, since a turn on
that link is 25 kB; the scheduler's new reaction to loss was the first suspect, and [has been cleared](overload.md#the-second-round). On a machine four times oversubscribed, ten more of 60 MB got 0.72-1.04.

## A third look, with multipath and padding

`against_shadowsocks.py` on an idle virtual machine of 8 EPYC cores, five runs of an incremental build: speed 1.19 to 1.58 times shadowsocks-rust's,
CPU 0.73 to 0.98, first byte 0.73, 1.04, 1.14, 1.16 and 1.22. The host's speed drifts twofold within minutes, so the options below were clean builds, timed in
turns of 10 fetches. Each figure is the median of 250, over shadowsocks-rust's in the same turns.

| Option | First byte | The unchanged build, in the same turns | Build time on 8 cores |
| --- | --- | --- | --- |
| Thin link-time optimisation | 1.05, 1.11, 0.94 | 1.06, 1.26, 1.05 | 291 s, against 230 |
| Fat, with one codegen unit | 1.01, 1.01, 0.92 | The same | 801 s |
| `trace!` compiled out, in h2 too | 1.01, 1.05, 1.08 | 1.03, 1.04, 1.08 | |
| That, and the SOCKS reply before `CONNECT` | 1.01, 1.17, 1.04 | 1.04, 1.09, 0.99 | |

The last makes the reply 0.2 to 0.4 ms earlier and the first byte no earlier, so the path through the relay is the longer one, as we had thought. The profile is as flat
as before: 57% of the client's samples and 55% of the relay's are in our program, in no one place. Only smaller code helps, and only as far as parity.
We kept none: every test program would pay for the optimisation, to save a user 0.1 ms. **The first byte stays a few percent behind on loopback, and the CPU is
nowhere near half.** On a real path shadowsocks pays a round trip for each new connection, and Tollgate does not.

## Slower at aa5d91b, or another machine

Eight runs of the comparison, on an idle machine of 32 EPYC cores with IFMA. The last three were confined to 8 cores.

| Over shadowsocks-rust | Runs |
| --- | --- |
| Speed | 0.94, 0.92, 0.88, 0.97, 1.07; 0.96, 0.83, 0.99 |
| CPU | 1.01, 1.20, 1.15, 1.00, 1.21; 1.16, 1.37, 1.30 |
| First byte | 1.15, 1.12, 1.26, 1.06, 0.98; 1.18, 1.11, 1.13 |

**The relay is no longer ahead,** where it had 1.19 to 1.58 times the speed. We did not run the earlier build on this machine, so we do not know whether the code or the machine is the cause.
Two changes since then are on the hot path: the cutting of opening frames into short records, and the note of arrivals in each turn of a connection. Timing 5a3e7b7 against this build, in turns, would tell.
