# Volunteers behind NAT

## The problem

About one volunteer in fifty is known to be freely reachable. The rest must be reached with no central
server, by users who can reach nothing but relays, and be measured and paid like any other.

## Which library

Neither alternative was built; this is from reading them.

- **iroh** punches well, but coordinates through its own relay servers and falls back to sending traffic
  through them. Every reachable volunteer would have had to run one, and carry that traffic unpaid. It is
  about 240 crates.
- **A whole WebRTC stack** would look most like a video call. But its reliable stream is SCTP, whose
  congestion control backs off on loss, and on our 150 ms, 1% path loss-based control carried a thirtieth of
  what BBR did.
- **WebRTC's ICE alone** (`is`, the agent from str0m), **then quinn.** Chosen. ICE finds the path, QUIC with
  BBR makes it a byte stream, and the ordinary tunnel runs inside. Nothing above the socket knows the
  difference, so receipts, probes and second hops needed no change. It costs a second TLS handshake and
  double encryption.

Port mapping has [its own entry](port-mapping.md).

## Decisions

- **A door is tested from outside.** A router may grant a mapping behind a carrier's NAT, and a machine with
  its own address may have a firewall. So up to four other relays call back, and the majority decides.
- **A guess is never announced.** A relay behind NAT with nobody to ask stays unlisted, and says why. If it
  announced itself as direct, it would be handed to others as a meeting point.
- **Nobody names an address, only a port.** The meeting point stamps the caller's address, and the relay's
  is in its signed contact. So neither end can be aimed at a third party, and a relay cannot register one
  line and answer from another.
- **A call proves the knock.** Relays' ids are public, and a relay reveals its address by punching. Without
  this, one known meeting point would give away everyone who stands by there.
- **STUN is keyed with the knock**, so the UDP port is silent to scanners.
- **A socket for each call.** It makes ICE's hand-over to QUIC trivial: the relay answers checks until it
  peeks at a datagram that is not STUN, and leaves that for quinn.

## What the lab found

`behind-walls`, with Linux's own NAT and miniupnpd: 54 relays and 600 users.

The first full run (`cd55639`) found 9 relays direct, 10 mapped, 6 behind symmetric NAT, which they reported
as such, and the rest punched; all but the later arrivals were listed within 6 s of starting. 0.973 of the
relays behind mapped or cone NAT were scored and paid, against a target of 0.9, and the median score was 0.85
of the link.

It also showed a relay at 0.27 GiB. Quinn sizes an endpoint's receive buffer for 32 batches of 64 merged
datagrams, 3 MB, and we had an endpoint for each caller. Merging is now off, and the largest relay of the next
run had 0.06 GiB.

### Every call from behind NAT failed

Newcomers waited 5.9 s for a first byte at the 95th percentile, and in the next run 8.4, against a target of 5. We first
blamed the client, which had changed between the two. But a small world with no loss and little load still had 22 departures
for "its streams keep failing" when relays were behind NAT, and none when they were not. Logging second hops showed that
direct relays reached hidden ones 36 times of 36, and hidden ones 0 times of 13.

The relay starts checking first, so the caller's router drops that check. The caller's own check then succeeds at once, and it
moves on to QUIC and answers no more STUN. The relay was waiting for a check of *its own* to succeed before it would take a
QUIC packet, and waited for ever. It now goes by the caller's authenticated check (`74fec9f`, with a test).

The tests on loopback had no router to drop anything, and the lab's users and probers have no NAT, so scores and pay looked
perfect. Nearly every real user is behind NAT. Only the second hops of one scenario exercised that case at all. After the fix
the small world had no departures of any kind.

### The three full runs

One run each, on 8 cores. None broke a promise, and none met all four targets.

| | First | Second | After the fix above | Target |
| --- | --- | --- | --- | --- |
| Relays behind NAT that earn | 0.973 | 0.973 | 0.973 | 0.9 |
| Honest pay | 1.004 | 1.007 | 1.010 | 0.99 |
| A newcomer's first byte, p95 | 5.9 s | 8.4 s | 4.3 s | 5 s |
| Recovery from a block, p95 | 15.1 s | 9.8 s | 17.9 s | 10 s |
| Transfers that failed | 0.003 | 0.030 | 0.057 | |
| Fifth-percentile score | 0.75 | 0.78 | 0.015 | |
| Processors busy | 59% | 59% | 84% | |

The client changed between runs too. All three came before [streams took turns](scheduler.md), which may explain
the failed transfers. We did not find out why the worst scores collapsed in the third run; its machine was much busier.
Blocking 30% of relays also cuts off those that meet at them, which leaves about half.

## Limits

- A contact has one meeting point. If a censor blocks it, the relay is cut off too and does not know. If
  it dies, the relay moves within about 11 s, and users have its old contact until they ask again.
- A call takes six round trips before the first request, where a direct connection takes two.
- Behind symmetric NAT a relay is reached only by callers whose own NAT lets in any port. NAT at both ends
  has been tested only between relays, and only with Linux's.
- STUN followed by QUIC on one port is not what a browser does, and QUIC's hello is rustls's. A censor that
  looks can tell, and some drop QUIC outright.
- Only a relay that is reachable over UDP answers STUN. At a meeting point that has only its TCP port mapped,
  each side waits a second and then guesses that its NAT keeps the port.
