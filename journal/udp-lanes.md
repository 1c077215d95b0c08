# A lane on UDP

## The problem

On TLS, one lost packet holds up everything behind it for a round trip. [Spare lanes](multipath.md) keep urgent packets clear of bulk, but at 5% loss a call still suffers, and each page waits for TCP's repairs.

## The choice

A session that dials its relay may add [one lane on UDP](../docs/wire.md#the-udp-lane), with the same frames. It is asked for inside TLS once a channel is attached.

At first its datagrams looked random, beside a connection that claims to be a browser's, so it was off. It now passes for HTTP/3, and is on. We weighed three ways, and built only the last:

| Way | Against it |
| --- | --- |
| A QUIC library at both ends | Anyone can open its Initial packets, and they are no browser's |
| Imitate the site's measured flight, as on TCP | Its ids, acknowledgements, retries and repeats would all need imitating |
| A real handshake with the site, passed through as a stranger's is. The lane then takes over its ids. | One more round trip, and the site sees a visit for each session |

The client lays out its own Initial packets, from recordings of Chromium and Firefox, and protects them with AWS-LC's ciphers for QUIC. It checks the site's signature, or a censor could find it by answering in the site's place.

- **A site with no HTTP/3, or no site, means no lane.** QUIC to such a name, or with no name, would be a new signature.
- **On a test network** a relay with no site starts a QUIC server of its own. So the emulated links show a relay whose site has HTTP/3, with datagrams of 1,200 bytes. The figures without UDP are those of any other relay.
- **Probers use the lane. The census does not:** a relay is told that it is one, so its carrier hides nothing.
- **A punched path keeps its QUIC stream.** The lane gets its keys from a TLS session, and there that stream is what carries it.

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

## As HTTP/3

This is one round at "tests: ask after an account that is no founder's", with 18 runs at a time on 4 cores, none flagged late. It met 21 of the 26 targets on steady links with UDP, and 1 of 8 on *hostile* without.

| | *good* | *far* | *hostile* | *hostile* without UDP |
| --- | --- | --- | --- | --- |
| A page's time over plain TCP's | 0.78; **0.86** | 0.57; 0.60 | 0.48; 0.46 | **0.96**; **1.04** |
| A download's speed over TCP's | 1.00; 0.98 | 1.20; 1.16 | 1.21; 1.22 | **0.94**; **0.96** |
| A call's bad packets, % | 0; 0 | 0; 0.1 | 0.1; **4.3** | **47**; **81** |
| A request beside it, over one alone | **1.82**; **1.64** | 1.21; 1.29 | 1.11; 1.27 | 1.74; **2.86** |
| A cold start, s | | 2.3; **3.04** | | |

On a link of 10 Mbps down and 1 up, with 200 ms, 30 ms of jitter and 3% loss in bursts of 6, pages took 3.8; 3.7 s with UDP and 5.1; 5.4 without, against TCP's 4.7 and 5.0. Calls were 1; 14% bad, and 27; 51%.

On loopback a relay took 1.56 times shadowsocks's CPU at 0.64 of its speed with UDP blocked, and 1.68 at 0.68 with it open, where bulk goes back to TLS after 2 s. That is one run each.

Smaller packets tipped two seeded tests over their limits. Three pings after a timeout raised the least share of 16 bursty seeds from 0.56 to 0.73. We first blamed an early end of startup, wrongly.

The classifier had two recordings of 4 minutes, with Caddy as the site's HTTP/3. They are too small to resolve 0.1% false positives, so these shares are rough.

| It sees | Flows: ours, Chromium's | The handshake's sizes | Those and its times | The first 30 packets | The rest |
| --- | --- | ---: | ---: | ---: | ---: |
| TCP | 404, 234 | 0% | 3% | 99.8% | 100% |
| UDP | 273, 209 | 5%, with an AUC of 0.98 | Not tried | 100% | 100% |

- The record of 2,826 bytes is gone, since each packet's size is drawn. That costs a slow link about 2%.
- On UDP two fifths of flows had datagrams of 954 and 922 bytes, probably a ledger request's and its answer's. Those are now padded, but we did not record again.
- **Our acknowledgements have 41 to 52 bytes where Chromium's have about 28.** One such size catches two fifths of flows.
- Caddy dropped the second of two datagrams that came with no gap, so every client repeated its hello. The relay now leaves 1 ms.
- With HTTP/3, 55 of 58 probes got the site's answer. The others are the time to answer, the limit after 8 MB, and a QUIC hello that gained from that gap. Strangers no longer get the gap, and we did not probe again.

## TLS on a lossy link

`ss` showed why some downloads on *hostile* got 1.7 to 3.1 Mbps: the kernel's BBR had settled at a third of the link, and pages' bursts never raised it. Plain TCP stuck too, at 0.9 and 1.5 Mbps in two runs of three.
So the brake now restarts BBR where it meets no queue. Our first version once did so during BBR's probe of the round trip, with a window of 4 packets, which made things worse.

Two more changes help calls, and are **not in the product**. Each alone made a draw of `cancels-behind-hop` stall for 30 s, and we have not found why.

- "session: keep a fast session's spare lanes when its relay says it is overloaded". A relay with one user seems to say so of her own link.
- "mux: copy a call on ordered lanes, but not again behind a first hop".

| On *hostile* without UDP | Runs | Download, Mbps | A call's bad packets, % | Page, s |
| --- | --- | --- | --- | --- |
| Before | 6; 6 | 1.7 to 6.6; 5.7 to 8.2 | 45 to 80; 82 to 96 | 5.6 to 7.0; 5.9 to 10.5 |
| With the restart, both changes, and a brake on sockets that are not backlogged | 2; 2 | 8.0, 8.1; 7.1, 7.4 | 27, 42; 43, 49 | 6.0, 7.2; 5.8, 9.8 |

The restart was not measured by itself. The wider brake showed no clear gain, and was dropped.

## Three ways in which the fallback failed

An outside check changed a user's firewall under a download, uploads and small requests, on 20 Mbps and 80 ms.

| UDP is | Before | The cause | After |
| --- | --- | --- | --- |
| Dropped over 900 bytes | Nothing for 42 s, and then resets | Pings were answered, so the lane never stalled | Gaps of 1.0 s at most |
| Policed to 20 kB/s, with two hops | Uploads at 0.3 of 8 Mbps, with a gap of 12 s | On a seeded link, UDP won its trial with a bandwidth from before the policer | 5.9 and 6.5 Mbps, and 0.7 s at most |
| Cut | Uploads waited 4 s | The download had moved to TLS, and its queue there excused UDP's silence | 0.6 to 1.4 s in five runs, and **4.6 s** in one |

The figures after are from unoptimised builds, with two runs unless more are named. Four lost tries in a row now set UDP aside for a minute, if shorter packets arrive. A trial also compares the bytes that each lane delivered, and heavy loss reopens one that UDP has won.
At first we judged every slow lane by its last 2 s of loss. Three exits that overflowed one link then held needless trials, and their page took 3.39 s against one exit's 2.79. Now only a lane under 64 kB/s is judged so.

## A peer that withholds one acknowledgement

A stream frees only its acknowledged prefix. So a peer that allowed everything, and acknowledged all packets but one, made its sender keep 300 MB in under a second of simulated time.
A session now keeps 32 MiB at most, which is the widest credit window. Freeing each acknowledged write would not do, since a peer could leave one packet of each.

All of a relay's sessions together keep at most 4 s of its limit, or 128 MiB if that is more. It checks once a second, and drops those with the most that is not leaving. Dropping the largest would hit the fastest honest download first, and refusing writes would let such peers stop everyone.

## What is left

1. Trace that stall, and take in the two changes. Pages without UDP still miss 0.8 of TCP's time.
2. Shorten acknowledgements, and try longer datagrams as Caddy does. Then record in full, on quiet cores.
3. Only Caddy and quinn have been tried as sites. The answer to a site that takes ALPS is untested.
4. The simulation and the second client do not use the lane.
5. A policer takes 4 to 6 s to notice, and UDP then stays aside for a minute even if the policer has gone.
6. One cut of UDP in six still stalled uploads for 4.6 s, and the download for 3.6. That is not traced.
