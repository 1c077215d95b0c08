# UDP

**The problem.** Calls, DNS and HTTP/3 did not work, so nor did using Tollgate for a whole machine.

| Option | For | Against |
| --- | --- | --- |
| One stream for each association, with an address on each datagram (as Shadowsocks) | One port at the exit, so peers behind NAT can reach it | All destinations share one exit, whatever its policy. An unconnected socket hears from anyone, at the user's expense. Addresses are metered: 7 to 19 bytes a datagram. |
| **One stream for each destination** (as CONNECT-UDP, RFC 9298) | Routing by policy, metering and resumption are those of TCP, unchanged | The exit is a symmetric NAT, so two such peers need TURN. |
| Real datagrams to the relay | No head-of-line blocking | A second wire to disguise, and receipts for bytes that may be lost. |

Only the second was built. The relay's pipe did not change: the socket reads and writes as a stream of frames. We use RFC 4571's 2-byte length, not RFC 9298's capsules, since both ends are ours.

## Abuse

An exit cannot amplify, since it sends only what was paid for, and cannot reflect, since its socket is connected. But TCP needs the destination's handshake, and UDP does not. With empty datagrams, 1 GB of credit would buy 500 million
packets at a victim. So a flow needs consent, as in WebRTC: without an answer in the last 30 s it gets 16 datagrams and then one a second. With 256 streams to a connection that is still 256 packets a second for each paid channel, and a host that
answers can be flooded as it can over TCP. A protocol that only ever sends, such as syslog, is slowed.

## Tried

`scripts/try-applications`, on a devnet behind sing-box 1.14.4, one run:

| Program | Payload | Charged |
| --- | ---: | ---: |
| dig | one query | 107 |
| HTTP/3 (aioquic) | 2,000,000 | 2,221,650 |
| A WebRTC data channel (aiortc) | 1,000,000 | 1,109,242 |
| curl | 2,000,000 | 2,000,287 |
| curl, to a site routed direct | 2,000,000 | 0 |
| Tor, on a private network | 2,000,000 | 2,266,342 |

The WebRTC test passed the first time, and was charged nothing. ICE binds to each interface, and a socket bound to the real one passes the TUN by. The script now blocks that way, as a censor would, and the guide warns of it.

Nothing here was tried with delay or loss. A call over a lossy first hop will stall where TCP retransmits.
