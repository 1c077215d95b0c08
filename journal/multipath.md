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

## Wrong guesses

- That spare lanes stalled because of BBR's pacing. Two bulk connections had filled the user's queue.
- That a run with under 1% late packets is sound. With 12 runs of the product on 3 cores none was flagged, and pages on *good* took 1.3 and 2.5 s. With 4 they took 0.66 and 0.84 s.
- That an exit could be given up after 3 s. The prototypes did, but a path with 15% loss is often silent for longer, and promise 5 keeps its connections. The product still waits until every way has failed.
