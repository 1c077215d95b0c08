# A lane on UDP

## The problem

On TLS, one lost packet holds up everything behind it for a round trip. [Spare lanes](multipath.md) keep urgent packets clear of bulk, but at 5% loss a call still suffers, and each page waits for TCP's repairs.

## The choice

A session that dials its relay may add one lane on UDP (in that commit), with the same frames. It is asked for inside TLS once a channel is attached, so the port answers no stranger, and it needs no handshake of its own.

**It is off by default, at both ends.** Its datagrams look random, and go to the port of a connection that claims to be a browser's visit. A scan learns nothing from that, but a passive censor picks out the user and the relay with one rule.
We first had it on. The outside check of camouflage then failed, since it found hardly any TLS records to judge.

The controller is BBR's measured bandwidth, steered to a short queue. A slow lane aims at a longer one, as in FAST TCP, so lanes that share a link converge on equal rates.

## What seeded links found

`crates/mux/tests/links` runs sessions on links with loss, bursts, jitter, policers, pauses and a CUBIC rival. `MUX_SEEDS` sets how many random schedules it tries. The prototype had done well on emulated links with all of these faults:

| Fault | Before | After |
| --- | ---: | ---: |
| The gap when only UDP is cut | 4.1 s | under 0.5 s |
| A download where UDP is throttled | 0.48 Mbps | over 8 |
| The shares of an early lane and a late one | 20 to 1 | 1.4 to 1 |
| A lane beside CUBIC on 20 Mbps, once its target follows another's queue | 0.9 Mbps | 3.5 to 8.6 |
| The same once it also keeps probing there | 3.5 to 8.6 Mbps | 5.4 to 10.5 |
| A download beside an upload, whose queue delays its acknowledgements | 3.8 Mbps | over 16 |
| A page at 1% loss and at 5%, once parity follows a burst | 1.83, 3.54 s | 1.51, 2.80 |
| A page from three exits over one link, and its bytes on the wire | 1.98 s, 1.17 | 1.61, 1.06 |

They also found a hang on a closed window, and a panic after a peer's violation. The figures beside CUBIC are for round trips of 40 to 150 ms. At 250 ms, a lane that comes second gets 2.8 to 7.3 Mbps.

## On emulated links

This is the product at "mux: keep probing beside a sender that fills the queue", with the lane on. It is one round, six runs at a time on 3 cores, built without link-time optimisation.
**It met 29 of the 42 targets.** Pairs are one hop; two hops, and misses are bold.

| | Measured | Target |
| --- | --- | ---: |
| A page's time over plain TCP's: *good* | 0.78; **0.85** | 0.80 |
| *far* | 0.53; 0.52 | 0.60 |
| *hostile* | 0.48; 0.48 | 0.55 |
| A download's speed over TCP's: *good*, *far*, *hostile* | 1.01, 1.10, 1.20; 1.00, 1.09, 1.20 | 0.95, 1.0, 1.15 |
| A call's bad packets beside it, on the worst link, % | 0.3; 0 | 1 or 2 |
| A request beside it, over one alone, on the worst link | 1.16; 1.22 | 1.5 |
| A cold start on *far*, s | **3.2**; **5.4** | 3 |
| A crowd on a fallen link: the longest stall, s | 2.3; **12.1** | 3 |
| Its requests answered, % | 100; **98.3** | 99 |
| The share of the link that it uses | **0.79**; **0.43** | 0.85 |
| Small relays, over TCP's speed: four sites, and one download | **2.0**; **1.9**, **1.9** | 2.5 |
| The gap when the first relay dies, s | **11.9**; **0.98** | 3; 0.5 |
| When the exit dies | **12.8** | 3 |
| At a new address | 0.35; 0.31 | 0.5 |

A page costs 1.20 times its size on the wire on *far*, and 1.33 on *hostile*; with two hops, 1.48 and 1.57. TCP takes 1.07 and 1.13. Relays are paid 1.00 times with one hop and 2.05 with two, so they bear the rest.

**With the lane off, the same cases met 13.** That is the default, at "client, relay: leave the UDP lane off until it can pass for HTTP/3", and again one round. So this is what the lane is worth:

| | Off | On |
| --- | --- | --- |
| A page's time over plain TCP's: *good* | 0.80; 1.00 | 0.78; 0.85 |
| *far* | 0.68; 0.77 | 0.53; 0.52 |
| *hostile* | 1.06; 1.16 | 0.48; 0.48 |
| A download's speed over TCP's, *hostile* | 0.96; 0.96 | 1.20; 1.20 |
| A call's bad packets, *far*, % | 2.9; 3.7 | 0; 0 |
| *hostile* | 44; 81 | 0.3; 0 |
| A crowd's longest stall, s | 9.3; 12.2 | 2.3; 12.1 |
| The gap at a new address, s | 0.58; 0.61 | 0.35; 0.31 |

## A relay's CPU

With one stream on loopback, and UDP blocked, a relay took 1.53 to 1.62 times shadowsocks-rust's CPU in three runs, at 0.76 to 0.84 of its speed. The targets are 1.15 and 0.9.
That build had no link-time optimisation, and its profile shows iterators that were not inlined. A build of the old session gave 1.38 and 0.86 in one run on the same cores, but was not made the same way.
A tenth of the time is one copy, of a stream's chunks into a packet, which a vectored write would save. Neither the UDP lane's CPU nor that for 200 users has been measured in the product.

## The crowd behind a first hop

Packet captures at a first hop of 400 kbps showed two faults, and mending them took the longest stall from 15 s to between 9 and 12.

- An exit's socket gives up after 15 s of a closed window. The exit then put a first window of 48 kB of the same download on each spare lane. Now one lane inherits the bulk, and starts with 5.6 kB if the last one crawled.
- Two fifths of the hop's uplink went to the exit: receipts, requests and pings, each three times, since lateness looked like loss. Now nothing is copied while every lane is congested.

After that a quarter still went to the exit, and a fifth in bare acknowledgements to users. Each byte is acknowledged by two sessions and by TCP, and signed for twice.

## What a censor sees of lanes

With the UDP lane off, we repeated [the censor's attacks](censor-attacks.md), but recorded for only 3.5 minutes, on 3 cores that were busy: 524 flows of Tollgate's and 227 of Chromium's. That is too few to resolve 0.1% false positives, so these shares are rough.

| It sees | The handshake's sizes | Those and its times | The first 30 packets | The rest of the flow |
| --- | ---: | ---: | ---: | ---: |
| Caught before lanes, in a full recording | 0% | 3% | 99.9% | 100% |
| Now | 0% | 27% | 99.2% | 40%, with an AUC of 0.997 |

The times differ in the wait for the relay's hello, which may be only the busy machine. **One tell is new:** a fifth of the flows have a record of exactly 2,826 bytes, which is a slow lane's packet, and none of Chromium's has.
A visit makes about 6 connections to three relays. Of 54 probes, 51 got the site's answer. The others are the silent UDP port, the time to answer, and the limit after 8 MB, as before.

## What is left

1. **Make the lane pass for HTTP/3**, to the cover site's name and only where that site has it. Until then it stays off.
2. A port mapping asks only for TCP, so a relay behind a router has no UDP lane. A punched path is still one QUIC stream, where this lane could take QUIC's place.
3. Probers, the simulation and the second client do not use the lane. Once it is on by default, probers must, or a relay could favour TLS.
4. A crawling lane could hold its acknowledgements for its next packet of payload.
5. Vary the size of a slow ordered lane's packets, and repeat the classifier in full on quiet cores.
6. The brake on TCP does not restart BBR after a collapse, as the QUIC prototype's did.
