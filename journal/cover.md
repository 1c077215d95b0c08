# Standing in front of a real site

## The problem

One request for a missing page named a relay, since every decoy gave the same 49 bytes. Four stateless firewall rules matched the client's hello (A), the
relay's first packet (B), the 155-byte receipt (C), and STUN followed by QUIC (D). No hello named a site, the port was 8443, and pings came every 25.00 s.

## Where the proof goes

The relay has to decide from the first record, so the proof must be in the hello. It must cover the whole hello, or an observer can move it to a hello whose
keys it holds. But the hello is in TLS's transcript, and neither rustls nor BoringSSL lets a caller set the session id after the key shares are made.

| Option | For | Against |
| --- | --- | --- |
| A TLS 1.3 of our own, as REALITY's implementations have | Exact control | About 8,000 lines in the one Rust implementation, all of it security-critical |
| Patch BoringSSL and rustls | Real Chromium behaviour under tampering | Two forks. A browser's hello needs CMake, C++ and libclang, so the default build would have none, and the simulation would run other bytes. |
| A secret path on the operator's own site | No trick at all | Needs a domain and a certificate, which home relays lack |
| A fake outer handshake, then a real one inside (ShadowTLS, Cloak) | Simple | A round trip more, and one more TLS-in-TLS pattern |
| **Translate the first flights of an unmodified rustls** | No fork, no added round trip, one code path for every build and the simulation | The hellos are templates that we must keep up. It relies on rustls's hello staying as it is. |

Only the last was built; the others were weighed on paper. It came from noticing that nobody on the path can check a transcript. So the hello on the wire need only carry
the same random and key shares as the one that rustls hashed, and each end can rebuild the other's. A MAC covers the outer hello, and a tag the outer flight.
TLS's own key schedule, certificate check and records are untouched. It has had no outside cryptographic review.

That removed BoringSSL and its feature. The certificate is never shown to a browser now, so it is Ed25519, which also removed the simulation's special key.

Smaller choices:

- **No timestamp in the proof.** It would bound the table of seen hellos, and would lock out, with no message, a user whose clock is wrong. An old replay gets a flight of the site's sizes.
- **Filler is authenticated.** Otherwise a censor flips a bit in it, and the connection that survives is ours. A test flips a bit in every byte of the flight.
- **The site is measured hourly**, and not on each connection as in REALITY. Users then do not depend on the site being up, and the site does not see their number.
- **No built-in list of sites.** A name shared by thousands of relays would be the signature. `relay init` asks.
- **443 only with a public address.** Routers commonly refuse to map low ports, and a mapped high port is better than a punched hole.
- **Padding is off through a first hop**, which would meter it. So an exit can tell a direct user from a forwarded one, as it mostly could by timing.

## What was seen

One machine, loopback, nginx 1.22 as the site, 60 downloads through two relays.

| | Before | After |
| --- | --- | --- |
| Packets matching rule A, and rule B | 2 and 2, of 2 connections | 0 and 0 |
| Rule C | 42 | 2, 1 and 1 in three runs: a padded record has 155 bytes by chance, about 1 time in 250 |
| Rule D, on the punching tests' 3,769 datagrams | not run | 0 |
| JA4 | `t13i0309h2_55b375c5d22e_76ad8fd2bde2` | `t13d1517h2_8daaf6152771_cb7bf5808d99`, as Chromium's in the same capture |
| The server's first records | 1210, 1, 496 | 122, 1, 50, 833, 281, 53, as nginx's to Chromium |
| Bytes over the payload, 200 MB | 0.22% | 0.24% and 0.22% |
| Bytes down and up, for a fetch of 3,000 | 3,380 and 570 | 4,490 and 1,650; 4,530 and 1,750 |

`behind-walls`, live, twice, each on 8 cores and with no cover sites: no violation, and every target met. A newcomer's first byte took 3.5 and 3.1 s, recovery from a block 5.1 and 4.4 s,
and 0.973 of relays behind NAT earned.

## Wrong guesses

- Tickets were 282 bytes where Chromium got 266. The site had been measured with rustls's favourite suite, whose hash is longer. Only a capture beside the browser showed it.
- Random padding made the client's first record stand out, since Chromium's always has 87 bytes. It is now 87 towards a relay with a cover site. The same argument applies to the next
  record, and the next: padding removes our constants, and does not supply a browser's.
- Sending HTTP/2's preface with the `Finished`, while measuring, made nginx merge two records that a browser gets apart.
- Fixing that first record for all relays drew the simulation's seeds anew, and seed 61 then broke `CutOff`. A relay of 1.7 Mbps was congested for the first time, one dial timed out, and the client
  closed a session whose upload was still arriving. The cause is in when a session is given up, and was not fixed here. The change was kept to relays with a cover site, which the simulation has none of. [That has since been fixed](slow-first-hops.md), and the change applies to all relays.
