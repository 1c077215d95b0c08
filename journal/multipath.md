# One session over several lanes

## The problem

A session was HTTP/2 in one ordered byte stream, through one first hop. Bytes were fixed in that order long before they left, so nothing could overtake them,
a resumption replayed even cancelled ones, and volunteers' links did not add up. Nine limits had grown round that ([N4](bugs/bug-n4-cancelled-queue.md), [S5](bugs/bug-s5-shrinking-link.md), [N120](bugs/bug-n120-crawling-exit.md)).
Of 84 targets on emulated links, half with UDP blocked, it met 15. The links are *good* (40 ms, 50 Mbps), *far* (200 ms, 1% loss, 20 Mbps) and *hostile* (300 ms, 5%, 10 Mbps),
with relays of 10 Mbps, a crowded relay that falls from 30 Mbps to 400 kbps, and relays that die.

## Two prototypes

Each was a sans-I/O core and a throwaway proxy with real TLS, a credit window and signed receipts, but no disguise, ledger or scheduler.
Ours is last whole in `mux: start gently on a crowded link, and recover at once from a silence`. The other is `multipath: try one QUIC session over lanes that the session steers`.
These are single rounds, on 3 cores of a busy machine, and pages vary by 10% between runs. Pairs are one hop; two hops.

| | Our multiplexer | Multipath QUIC (`noq`) | Target |
| --- | --- | --- | --- |
| Targets met, with UDP and without | 37 and 31 of 42 | 37 and 40 | all |
| Page on *hostile*, over plain TCP's, with UDP | 0.57; 0.61 | 0.53; 0.56 | 0.55 |
| The same without | 0.91; 0.83 | 0.64; 0.63 | 0.80 |
| A call's bad packets on *hostile* without UDP, % | 48; 50 | 26; 29 | 30 |
| Crowd without UDP: longest stall, s | 3.6; 15 | 4.8; 6.9 | 7 |
| One download over three small first hops, over TCP's | 3.1 | 3.0 | 2.5 |
| Gap when a first hop dies, with UDP and without, s | 0.21 and 0.33 | 0.46 and 0.67 | 0.5 and 1 |
| Relay CPU over shadowsocks's on TLS: one stream | 1.24 (1.17 in one turn) | 5.4 (2.3 at best) | 1.15 |
| The same with 200 users at 2 Mbps | 3.0 (2.1 in one turn) | 4.1 | 2.5 |
| Paid to first hops beyond the payload, pages at 1% loss | 2 to 3% | 6 to 8% | 5% |

QUIC met more targets, and ours was chosen. QUIC's lead was all without UDP, and seemed to come from parts outside the library: a brake on TCP's pacing, and more copies of urgent packets.
Those could be moved, and its CPU could not: it has one packet size for all lanes, and encrypts twice. Its streams also confirm arrival and not delivery, which payment needs.

What single changes gave our prototype:

| Change | Before | After |
| --- | --- | --- |
| A pacer that makes up for 10 ms of lateness, and an estimate that falls only in rounds that met a queue | Page on *far* 3.6 s | 2.3 s |
| One TCP connection for bulk instead of two on the same bottleneck | 66% of a call bad on *far* | 2% |
| The same | Page on *hostile* 4.9 s | 5.7 s |
| Bulk never moves to a spare lane, and a lane that still delivers is not redialled | 68% of a crowd's requests answered | 100% |
| After a pause the client repeats what it has taken, on another lane | Gap of 0.58 s when a first hop dies | 0.23 s |
| Reno and 5 spare lanes instead of BBR and 3 (not kept) | 45% of a call bad on *hostile* | 35% |

The fifth mattered because the dead hop takes the last acknowledgements with it, and the exit began by repeating what had arrived.

## Two hops stay nested

Both prototypes had first hops forward end-to-end UDP packets. The product does not: an exit's lane is TLS inside a stream of the first hop's session, and only a direct session has a UDP lane.

With forwarding, a client signs only for packets that arrive, so the first hop must forgive loss. The prototypes forgave up to 1/8, and a client that lies gets that as a discount.
Nested, the first hop repairs its own losses and is paid for each byte once, as before. It also keeps its meter, scheduler, address guard and NAT traversal, and sends no UDP to exits.
The price is that streams which share an exit's lane wait for each other's repairs, and that the client handles each byte in two sessions.

For the same reason a datagram is repaired too, though it is read whole and out of order. A lost one would be debt that is never paid, and its flow would look paused.

## What went

HTTP/2, `Sequence` and its replay, `FlightWindow`, `FrameSize`, `DownloadWindow`, the upload turns, the inboxes, the readers beneath h2, and the messages `Gone`, `UploadEnded` and `Track`.
Each direction of a stream is `Open`, `Finished`, `Delivered` or `Reset`, and `Taken` is both flow control and the confirmation of delivery ([N228](bugs/bug-n228-slow-stop-after-a-reset.md)).

Three things had to come back in a new form:

- A hundred uploads took the relay's whole buffer, and a request waited for 880 kB. A quarter is now kept for streams that hold under 2 KiB.
- A request waited for its session's next quantum behind a download. Short chunks may now overdraw it by 8 KiB.
- A spare lane's stream in a first hop outgrew 4 KiB outstanding and became bulk. A stream of short writes now stays urgent up to 32 KiB.

Two faults of the new code were found by old tests. The brake on TCP changed what a census measured, and is now off during probes and censuses.
And putting off the acknowledgement of small uploads left an exit's last request unpaid, so only first hops do that.

## Wrong guesses

- That spare lanes stalled because of BBR's pacing. Two bulk connections had filled the user's queue.
- That a run with under 1% late packets is sound. With 12 runs of the product on 3 cores none was flagged, and pages on *good* took 1.3 and 2.5 s. With 4 they took 0.66 and 0.84 s.
- That an exit could be given up after 3 s. The prototypes did, but a path with 15% loss is often silent for longer, and promise 5 keeps its connections. The product still waits until every way has failed.

## The product without UDP

This is one round at "mux: size an ordered lane's window by the last seconds", with 8 runs at a time on 3 cores and no link-time optimisation. **It met 24 of these 42 targets**, where the prototype met 31.
The old session's figures are medians of five rounds on another machine. Misses are bold.

| | Old session | Now | Target |
| --- | --- | --- | ---: |
| A page over plain TCP's: *good* | 0.77; 1.12 | 0.78; **0.99** | 0.85 |
| *far* | 0.66; 1.01 | **0.71**; **0.75** | 0.68 |
| *hostile* | 0.80; 1.42 | **1.21**; **1.53** | 0.80 |
| A call's bad packets on *far*, % | 27; 100 | 0.1; 4.4 | 10 |
| On *hostile* | 85; 100 | 26; **76** | 30 |
| A request beside a download over one alone, worst link | 3.4; 4.7 | 1.2; 1.8 | 2 |
| A cold start on *far*, s | 3.3; 4.0 | **4.5**; **4.4** | 3 |
| A crowd on a fallen link: longest stall, s | 7; 12 | 5.7; **12.2** | 7 |
| Its requests answered, % | 0; 0 | 98; **55** | 85 |
| The share of the link that it uses | 0.6; 0.6 | **0.58**; **0.55** | 0.8 |
| One download over small first hops, over TCP's | 0.94 | **1.8** | 2.2 |
| Gap when a first hop dies, s | 1.6 | **1.5** | 1 |
| When the exit dies | 11.7; 13.4 | **11.3**; **12.8** | 3 |
| At a new address | 2.2; 1.7 | 0.46; 0.63 | 1 |

Two hops were paid 2.06 to 2.07 times a page, and about 2.0 times a download. So first hops get 6 to 7% extra on pages, for handshakes, framing and copies together. It is 6% with no loss too.
The other 42 targets are stricter, and assume UDP. With [the UDP lane](udp-lanes.md) off, the product met 13 of them, and with it on, 29.

The next commit lengthened the window's memory, gave direct lanes a larger floor, and paid for a third first hop. In one shorter run, with a floor of 1 MiB that was then cut to 64 KiB, pages took 2.4; 2.6 s on *far* and 5.9; 6.8 s on *hostile*.
One download got 2.1 times TCP's speed, and four got 2.8. But with one hop on *hostile* a download got only 3.1 Mbps, against the old session's 7.6, and 67% of a call was bad. Other runs got 5.4 and 7.7 Mbps. That is not traced.

## Crowds on a fallen link

The first version stalled three worlds that the old session passed. These are 3 draws of `slowed-hop`, where the old session's longest stall was 20 s, with 2 transfers failed.

| Change | Draws that stall | Longest stall, s | Transfers failed |
| --- | ---: | ---: | ---: |
| None | 3 | 46 | 544 |
| No spare lanes (not kept) | 0 | 20 | 540 |
| One spare lane (not kept) | 0 | 27 | 489 |
| No overdraft of quanta (not kept) | 3 | 56 | 588 |
| The window goes by the last seconds and not by rounds, and nothing is copied into a full queue | 3 | 36 | 218 |
| And no lanes are added to an overloaded link | 0 | 26 | 133 |
| And urgent packets overdraw a window by at most its own size | 0 | 28 | 169 |

After that `slowed-hop` still stalled in 1 draw of 8, about 50 connections a draw failed to open, and `cancels-behind-hop` stalled in all 8.

### The cause

A replay showed an exit's lane with 530 kB in flight, which was three round trips at its rate. After the fall it passed 2.8 kB/s, so every answer waited 3 minutes in the first hop.
That user had no spare lane, since none is dialled on an overloaded link. No rule for the window can prevent this. But those bytes have not crossed the slow link, so closing the lane takes them back for nothing.

- A relay finds a lane *jammed*, and says so on another. A client with only one dials a second, closes the first, and what is still wanted is sent again in turns with new streams.
- A session on a crawling link is *frugal*: acknowledgements, pongs and receipts wait for company, and nothing is copied.
- Linux counts a shut window as no answer, so an exit gives a first hop 75 s and not 15.

That replaced `StaleQueue`, the gentle start of a lane's heir, and held sockets' extra shares.

Each row includes those above it, and the tree moved between some, so the draws differ. Under 20 draws cannot tell 5% from 15%.

| Change | `slowed-hop`: draws that stall; failed transfers a draw | `cancels-behind-hop` | `crowded-hop` |
| --- | --- | --- | --- |
| None | 1 of 8; 52 | 8 of 8 | |
| Frugal sessions | 0 of 4; 49 | 4 of 4 | |
| Jammed lanes are closed | 1 of 4; 1 | 2 of 4 | |
| Ledger requests get 1/8 of the link, and sockets equal shares | 2 of 8; 3 | 3 of 8 | 0 of 8 |
| Held sockets are let go by degrees, and a newcomer's is not held | 1 of 10; 8 | 3 of 10 | |
| A first hop's jam closes the exit's lane too, and short packets can jam | 0 of 8; 4 | 0 of 8 | 2 of 8 |
| Fewer needless handshakes, and room for uploads beside held sockets | 1 of 14; 6 | 4 of 14 | 3 of 14 |
| A download's short quanta no longer count as urgent, and uploads have their own overdraft | 0 of 10; 4 | 4 of 30 | 1 of 30 |
| No third lane, and the closed lane's overdraft is forgiven | 0 of 10; 4 | 1 of 10 | 0 of 10 |
| Ledger requests pause for the first 25 s, and slow packets fit one short chunk | 0 of 15; 2 | 0 of 15 | 0 of 15 |

The last row's longest stalls were 27.5, 24.5 and 29.4 s, against a bound of 30. Its draws include those whose failures led to the fixes, so **other draws will probably still stall now and then**.

Wrong guesses:

- That overhead was the cause. Frugal sessions cut the hop's short packets from about 6 kB/s to 1, and no stall went.
- That constants would finish it. Halving the target queue, a lower floor for sockets, a larger direct window and later redials each left 3 to 8 stalls in 40 draws. Logging each packet's streams found the faults in minutes.
- That all ledger requests could queue. Users who arrived on a crawling link then bought no channels in time, and 200 transfers a draw failed. Young sessions are exempt.

### More margin

Over 24 new draws the longest stall of `cancels-behind-hop` was 22 s on average, and reached 29.96. In a traced draw, 9.6 of the 14 kB that reached a user before her new lane's handshake had ended were a doomed lane's, and 2 kB were a ledger reply.

| Change, alone unless it says so | Draws | Mean of the longest stalls, s | The longest |
| --- | ---: | ---: | ---: |
| None | 24 | 21.8 | 30.0 |
| A. One packet of bulk in flight, on a frugal lane with the least window | 14 | 21.0 | 28.9 |
| B. A reply to an earlier ledger request no longer cancels the pause of 25 s | 14 | 22.5 | 26.8 |
| C. No spare lanes for a frugal session, or beside a congested one | 14 | 22.3 | 29.9 |
| A and B | 28 | 19.4 | 28.9 |
| **A, B and C** (kept, with only the first half of C) | 28 | 18.6 | 23.9 |
| Don't take repeats out of the pace while sockets are held | 20 | 22.1 | 30.0 |
| Close a doomed lane before its heir has shaken hands | 14 | 22.5 | 28.8 |
| A, B, C and that pace | 28 | 19.4 | 28.1 |
| Those, and holding a replay back for 12 s | 28 | 18.6 | 28.1 |

No change helped much alone, since whatever one frees, the other waste takes. The last two rows each stalled a draw of `crowded-hop`, for 48 and 32 s, and so did A and B, for 31 s.
Doubling a lossy lane's window raised the mean from 18.4 to 21.0 s, and stalled 2 draws of 28. On direct lanes alone it gave 18.8 s.
With the changes for lossy links, about 8 transfers of a draw of `slowed-hop` fail, where 3 did. We did not find which change does that.

### On emulated links

Ten users download through a relay that falls from 30 Mbps to 400 kbps. These are single rounds on a busy machine, and pairs are one hop; two hops.

| | Longest stall, s | Requests answered, % | Link used |
| --- | --- | --- | --- |
| Without UDP: before | 8.0; 13.3 | 98; 70 | 0.57; 0.51 |
| Frugal sessions, and the 75 s | 6.8; 10.4 | 100; 75 | 0.66; 0.59 |
| And jammed lanes | 10.7; 12.5 | 98; 95 | 0.62; 0.72 |
| And equal shares | 5.7; 11.2 | 100; 98 | 0.51; 0.73 |
| And letting sockets go by degrees | 6.2; 19.3 | 98; 90 | 0.76; 0.61 |
| All but the last two rows above | 7.9; 16.0 | 100; 83 | 0.78; 0.62 |
| All | 7.5; 8.0 | 100; 97 | 0.76; 0.62 |
| Target | 7 | 85 | 0.8 |
| With UDP: as far as equal shares | 3.9; 7.5 | 100; 100 | 0.84; 0.76 |
| All but the last two rows above | 2.1; 4.9 | 100; 100 | 0.82; 0.78 |
| All | 3.9; 7.5 | 100; 100 | 0.88; 0.80 |
| Target | 3 | 99 | 0.85 |

Two hops without UDP used the most of the link halfway. The later steps, which the simulation needed, may have cost them, and that is not traced.

## Other faults

- Writers on several threads each took all the room that they had been shown, and so the session's reserve too. That fits one failure of a test, in which a request waited 75 s behind uploads, but it was not reproduced.
- Beside a long probe, 1 draw in 8 of `pull` stalled for 32 s. With its users frugal too, 12 draws are clean, with stalls of up to 23 s.
- Repeats were charged as overhead, at 1/16 of a relay's limit. They may now use quanta, once for each byte carried.
- A cancelled download cost its user the 4 MB in her application's socket. The proxies now let 128 KiB wait there, on Linux, and a sender pauses a stream whose reader is 256 KiB behind. Sixty cancelled downloads over one hop then cost 0.44 MB each.

## What is left

1. **Margin on a fallen link.** For 10 s it loses 40% of its packets, partly to redials, and TCP's backoff then silences some connections for 15 s. Repeats still bypass the quanta there.
2. **Run what has not been:** 5,000 fresh seeds, three rounds of the links with uploads, jitter and bursts of loss, and `long-split`, `stampede` and `behind-walls`.
   [A relay's CPU](udp-lanes.md#a-relays-cpu) for one stream is 1.5 to 1.6 times shadowsocks's, against a target of 1.15, and has not been measured with 200 users.
3. The UDP lane now passes for HTTP/3, and is on. [Some of its disguise is left](udp-lanes.md#what-is-left).
4. **Camouflage of spare lanes.** A busy session has 2 to 4 connections to one site, and a striped one has flows to several relays that rise and fall together.
5. **A relay that can tell probes.** A probe of a first hop opens one stream there, where a busy user now opens two or more, after 1 MB. Her uploads of receipts already told her from a probe before that, and a second stream would end the probe's burst, so it was left.
6. **A dead exit:** see [failover](failover.md).
7. **A dead first hop:** likewise.
8. **A session that was given up too soon** was [N234](bugs/bug-n234-a-session-short-of-credit-is-closed.md), and is fixed.
9. **First hops' extra pay on pages** was 6 to 7%, against a target of 5, and has not been traced.
10. **Striping** [slows pages](failover.md#what-is-left) where the link of the user is the limit.
11. **Not begun:** closing [N45](bugs/bug-n45-credit-window-discount.md)'s discount.
    For that, an exit would encrypt a stream's bytes beyond the earned credit, by offset, and send each range's key on the control stream once a receipt covers it. The multiplexer needs no change:
    it already counts what has arrived apart from what is taken, and the control stream overtakes bulk. The payer would have to sign for those bytes on arrival.
