# Streams that outlive their first hop

## The problem

Every loss of a relay, and every change of the user's network, reset all connections. Volunteers are on home links and censors block them, so first hops die often.
It also made silence a dilemma: ending a silent connection early broke streams on relays that were only overloaded, and ending it late left users hanging.

## Options

| Option | For | Against |
| --- | --- | --- |
| `aggligator` 0.9.12 under the exit's TLS | It worked in a trial over our relays, with stalls of 0.9 to 1.2 s, and it stripes: 145 Mbps over three links of 50. | Each leg needs TLS of its own as well, or first hops see the session's id, so every byte is encrypted twice. It draws on `rand::random` in at least five places, so a simulated run would not replay. It is 8,700 lines, with its own pings and timeouts beside ours. |
| Multipath QUIC, or MPTCP | Standard. | Relays carry byte streams, not packets. |
| **A numbered stream between TLS and HTTP/2** | One TLS, as before. It is a state machine of 200 lines. | Our own code, and no striping. |

We judged `aggligator` from that trial and from its source, and did not build it into the client. Both it and striping were [measured later](striping.md). Striping would
let one connection use several first hops, but it needs a common exit, which doubles the price for users of one hop, and it pays a slow relay for every byte that it offers.

## What made it small

- **The layer never speaks for itself.** Acknowledgements ride on frames that HTTP/2 sends anyway, since receipts and pings follow all traffic. So it has no timer.
- **It never holds a sender back.** A full buffer forgets its oldest bytes, and only a later resumption fails. So it cannot deadlock with the credit window, and a client that
  never acknowledges costs the relay no more than that window.
- **The ticket is the first leg's TLS exporter, hashed.** Both ends have it already, and no first hop can.
- **A new leg takes no extra round trip.** The client sends again all that it has kept, and says from where. The relay drops what it already has.

Replayed bytes pass neither the meter nor the scheduler. A client could have asked for the same megabytes for ever, so replays are limited to about twice what the session has sent.

It also removed code. The redial that told an overloaded relay from a blocked one, and the check of the device's own address, are both just an attempt to resume.
That attempt is dropped if the old connection recovers first, so it can begin after one timeout.

## What it costs

- A relay now waits for the client's first bytes before it sends its HTTP/2 settings. Some web servers do that, and many do not.
- A session whose client was killed stays at the relay for 75 s, as a silent one always did.
- Where no other way exists (`hops = "one"`, or an exit that has died silently), established streams now wait for a dial to time out: about 12 s, where they waited 7.
- A session that is resumed through another relay pays two hops until it is idle.

## Measured

| | |
| --- | --- |
| Three first hops killed in turn under one 128 MiB download, on loopback | Every byte right; longest stall under 0.1 s in one run, and 0.6 s in another |
| The pool's model, with round trips of 100 ms: a reset, a silent drop, a change of address | Stalls of at most 1, 4 and 3 s |
| 100 simulated seeds, the 95th percentile of each seed's longest stall | 24.9 s before, and 9.4 s after, with other fixes between |

The hot path now copies each byte once more. Against the first release, which differs in much else too, 1 GB over loopback (medians of 7, in turns) gave:

| Machine | Speed | Relay's CPU | First byte |
| --- | --- | --- | --- |
| Shared | 0.95 | 1.13 | 1.07 |
| Quiet, fast | 0.90 | 1.18 | 1.08 |
| Quiet, slow | 1.23 | 0.99 | 0.95 |

We take the copy to cost the relay about a tenth, though these runs do not isolate it.

## The client's timeouts, with lanes

A session is pinged 1 s after any use. Its deadlines are multiples of one timeout, as in RFC 6298. Time for which the client itself was suspended counts as half a timeout.

```text
timeout = clamp(srtt + 4 × rttvar, 1 s, 5 s)
```

| After | The client |
| --- | --- |
| 1 timeout of a dial (2 behind NAT or through a first hop; half that if a user is waiting) | Dials another relay beside it, as in Happy Eyeballs (RFC 8305) |
| 1 timeout with a ping unanswered and no byte received (3 if the relay is overloaded) | Tries to resume the session, and gives the path no new connections. A direct redial starts a TCP connection each second, until one is answered. Each redial in the last 40 s doubles this wait, twice at most. |
| 10 s with no byte from an exit whose first hop is overloaded, or has been silent in the last 10 s | Tries that same first hop again. Until then it tries only other ways. |
| 11 s of a direct attempt, or one to resume a session, that has not shaken hands | May try the same way again beside it |
| 15 s with a ping unanswered behind a first hop, though bytes still come | Tries to resume the session by another way |
| 2 timeouts in which pings are answered and no connection is (8 during an upload or overload) | Counts one connection as having gone badly |
| Every way to the relay has failed and another path works; or 20 timeouts of silence | Closes the session, so that applications reconnect. If the session carries connections and its link was lossy in the last 80 s, only refusals count as failures. |
| 40 s with neither a pong nor payload (up to 80 s if it was resumed meanwhile) | Closes the session |

Retries back off as 0.5, 2, 8, 32 s and so on, with jitter, up to 3 epochs. While a user waits and no path works, the backoff is at most 2 s for relays that hold a channel, and 25 s for the rest.

## What overload showed

In `stampede`, on a relay whose link had collapsed, sessions went silent again and again, and each silence brought a handshake and a replay. Three sessions ended with "the relay no longer has this
session". Smaller overloaded worlds showed the same error when young sessions met the limit on replays, so that limit now has a fixed allowance on top, and redials back off.
