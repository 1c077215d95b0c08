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

## Where it stands

`4f2745a`, on an otherwise idle machine of 8 EPYC cores. Each row is the median of five turns, over shadowsocks-rust's.

| Run | Speed | Relay CPU | Time to first byte |
| --- | --- | --- | --- |
| 1 | 1.50x | 0.93x | 0.89x |
| 2 | 1.03x | 0.96x | 0.94x |
| 3 | 0.85x | 1.07x | 1.06x |
| 4 | 0.99x | 1.07x | 0.90x |
| 5 | 0.99x | 1.11x | 0.98x |
| Target | at least 1 | at most 1 | at most 1 |

That is level with it, and meets all three targets in two runs of five, so **the target is not reliably met**. On the same
machine the four-thread relay took 1.17-2.07 times the CPU in five runs. On a Xeon that was twice oversubscribed, builds from
just before this one took 1.2-1.4 times.

An idle relay had 15-18 MiB resident in all builds, and one with 2,000 clients moving 300 Mbit/s peaked at 166-171 MiB.

On 50 Mbit/s at 150 ms with 1% loss, a metered 60 MB download gets 0.95-1.00 of the same transport unmetered.
[The credit window's entry](credit-window.md) has those runs. `scripts/relay-bench` repeats them and the figures
for memory.
