# Why a crowded link collapsed

## The problem

Once clients kept several paths, `stampede` cut off 62 funded channels, nearly all at three small, popular relays that claim four times their link
([paths](paths.md#what-is-left)). We had guessed at the clients: too many idle sessions, redials and replays. The remedies that we had in mind were for clients to hang up
and for relays to turn users away. **The guess was wrong, and neither was built.**

`scenarios/hot-relays.toml` has only such relays: four links of 6 Mbit/s and 510 users. It fails in the same way, in five minutes on 8 cores:

    sudo target/release/tollgate-lab run scenarios/hot-relays.toml --form live --no-control --out /tmp/hot

## Where the bytes went

We captured every packet on both sides of each relay's shaper, and sorted those that left by peer and by kind. These are percentages of the link, over the overloaded part of one run, averaged over the four relays.

| | Before | After |
| --- | ---: | ---: |
| **Bytes that the modem dropped, of those offered** (three links with 40 ms queues) | **45 to 49**, and up to 65 | **12 to 13** |
| The same, on the link with a 600 ms queue | 31 | 2 |
| New data to users and origins, with handshakes and ledger replies | 56 | 51 |
| Probes | 9 | 24 |
| Users' ledger requests, and claims | 11 | 9 |
| Pongs, acknowledgements and other tiny segments | 10 | 10 |
| Retransmissions to users who had vanished | 6 | 2 |
| Headers, and data that crossed the link twice | 5 | 4 |
| New connections a second, at each relay | 18 | 12 |

These relays are new, so long pulls run for much of the time.

No one kind of traffic had filled the link. **The relay was not pacing at all.** Its estimator called the link congested when 70% of connections reported over 25 ms of queueing delay,
or over 10% loss in 10 packets. With 800 connections on 500 full packets a second, both tests go blind:

- A connection takes many seconds to send 10 packets, and one that is waiting out a timeout reports nothing.
- Most connections are seconds old. They have never seen the queue empty, so their shortest round trip includes it, and they see no delay.

Each period in which few complained squared the gain, so three seconds later the relay was sending at its claim. We read this from the code and the captures, and did not trace the old estimator live. At 50% loss one handshake in 16 loses four tries in a row. The redials that we had blamed
were a result: they fell by a third with no change to the client. The scheduler's packet model shows the same failure in a second
(`a_crowd_of_short_lived_connections_does_not_overflow_a_small_link`): the old estimator drops 43 to 50% of its packets there, and the new one 0 to 10%.

## What we changed

| Change | Why |
| --- | --- |
| Signals are pooled, and the pace follows them continuously | Two packets from each of 200 connections are as good as 400 from one. [The reference](../crates/relay/src/schedule/estimator.rs) has the formula. |
| The better half counts, chosen by *earlier* loss | A lossy minority still has no say. Chosen by the present period's loss, that half would never have any. |
| A signal that outlasts a deep cut becomes the baseline | Users behind one border may all lose a fifth. The target can then be 4% above that, where it was a flat 10%. |
| Overhead is counted where it is written | Replays, handshakes and ledger replies displace payload within two seconds. They are still not paced themselves. |
| Only paying connections give signals | Anyone could stage congestion for nothing. |
| A quantum is three packets, if a round then takes under 0.5 s | A quantum of 512 bytes costs 29% more in headers, framing and its receipt's acknowledgement. |
| A connection that acknowledges nothing for 15 s is dropped | Four sessions in five end silently, and each was sent a packet every 1.5 s for 75 s. The session can still be resumed. |
| An upload pauses when its client stops answering | A vanished user's queue, up to a credit window, was forwarded and never paid. Pay had been about 0.98 in every run. |

The last three went in together with the first, and we have not measured them apart.

## Designs that lost

All were built, and judged in the packet model or in `hot-relays`. None was committed.

| Design | What happened |
| --- | --- |
| Capacity follows deliveries whenever there is pressure | It cured `hot-relays` at once. But delay that users have elsewhere wore the estimate down to 0.07 of the link in the model. Now capacity falls only when the network takes less than it is offered. |
| Squaring the gain after 2 s of calm, as before | Signals lag by over a second, so it overshot to 2.5 times the link every 9 s: 0.91 of the link, and a queue of 180 ms. |
| A cut in proportion to loss | Retransmissions make 6% too much look like 28% loss. It cut by 0.4, and used 0.91 of a link with a short queue. |
| A target of 8% loss | A newcomer's first byte took 18.8 s, against 11.7 to 14.7 s at 4%. |
| A weight of up to 32 packets, and signals from silent peers | A link that dropped nothing showed 15% loss in every other period, and was held to 0.4 of its rate. We changed both at once. |

Tripling any of the estimator's constants fails a test, except `BASELINE_LIFE` and `MAX_WEIGHT`. Nor does one pin the round-robin's `LONGEST_ROUND`.

## Measured

One run to a row, on hosts of 8 cores whose speeds differ. None was void, but for the first row of the small `stampede`. "Padding" is the whole project as it was after the
disguised handshake, probes' priority claims and the new choice among paths had landed too.

| `stampede` | Cut-offs | Links full (0.8) | First byte, s (10) | Recovery, s (10) | Pay (0.99), p1 (0.95) | Scores: p5 (0.7), p50 |
| --- | ---: | ---: | ---: | ---: | --- | --- |
| Before, on 7 hosts ([paths](paths.md)) | 62 | 0.69 | 10.7 | 6.3 | 0.979, 0.52 | 0.14 |
| A draft of the estimator, with a target of 6% loss, on 7 | 0 | **0.69** | 8.3 | 4.5 | 0.998, 0.968 | 0.77, 0.86 |
| **With padding**, on 6 | 0 | **0.66** | 8.8 | 5.3 | 0.999, 0.989 | 0.71, 0.84 |
| Not kept: an overloaded relay is pinged every 3 s | 0 | **0.67** | 8.8 | 6.0 | 0.999, 0.984 | 0.70, 0.84 |
| `--scale 0.16`: before (void) | 0 | **0.66** | 9.5 | 4.1 | **0.983**, 0.978 | **0.64**, 0.83 |
| The same with `--epochs 7`: the first draft | 0 | **0.71** | 8.7 | 3.5 | 0.992, 0.983 | 0.77, 0.86 |
| `--scale 0.14 --epochs 7`: after | 0 | **0.71** | 9.3 | 2.6 | 0.994, 0.995 | 0.71, 0.85 |
| The same with padding | 0 | **0.65** | 9.1 | 3.4 | 0.993, 0.996 | **0.64**, 0.82 |
| Not kept: pings every 4 s, quanta of 8.5 kB, ledger requests padded to 512 bytes | 0 | **0.68** | 8.6 | 4.1 | 0.995, 0.996 | 0.70, 0.83 |

| Before, after, and with padding | Cut-offs | Goodput, Mbit/s | Pay | Stalls' p99, s | Failed transfers |
| --- | --- | --- | --- | --- | --- |
| `hot-relays` | 81, 0, 0 | 10.8, 9.5, 8.2 | 0.87, 0.996, 0.995 | 21, 12, 14 | 0.09, 0.03, 0.05 |
| The same with 3 of 5 relays behind NAT | 6, 0 | 11.0, 12.6 | 0.87, 0.996 | 19, 13 | 0.07, 0.03 |
| `collapse` | 0, 0, 0 | 4.6, **2.9, 2.6** | 0.94, 0.98, 1.00 | 19, 6, 5 | 0.03, **0.07, 0.08** |
| `overload` | 0, 0, 0 | 12.0, **9.9, 9.3** | 0.65, 0.96, 0.82 | 6, 4, 5 | 0, 0, 0 |
| `crush` | 0, 0, 0 | 41, 40, 40 | 0.86, 0.91, 0.89 | 3.9, 4.1, 4.4 | 0, 0.004, 0.002 |

In `hot-relays` a newcomer's first byte took 282 s at the 95th percentile, and now takes 12 to 15. Median scores went from 0.005 of the link to 0.59, and 0.35 with padding.
`busy-honest --scale 0.3 --epochs 5` is unharmed: 0.99 of demand met either way, and 5.4 s for the 95th percentile of transfers against 6.7.

**Users get less in `collapse` and `overload`, because probes now get what they ask for.** Those worlds have nine probes in 20 s, each sized for a link that was 3 or 10 times as fast.
In `collapse` probes took 18% of the link before, 30% with priority claims alone, and 55 to 60% with both. With epochs of 10 minutes the same probes come a thirtieth as often. Redials
there fell from 1.9 a second at each relay to 0.5.

## What is left

**Links are 0.66 full, and 0.8 is out of this design's reach.** In the busiest epoch of the full run without padding, the links went to:

| Payload | Probes | Idle | Headers | Ledger requests, and about as much in replies | Tiny segments and acknowledgements | Users' own losses | The rest |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 74% | 6.6 | 5.7 | 3.4 | 3 | 3.2 | 1.2 | 3 |

The idle part is largest at big relays with too few users. The measure also counts the epoch in which the crowd is still arriving, at 0.55. Cutting every avoidable
overhead that we could think of gave 0.03. Padding and the changes that came with it cost 0.03 to 0.06.

- The scores' fifth percentile passes by 0.01. A probe cannot displace overhead, so the two most crowded relays of 5 to 6 Mbit/s score 0.5 to 0.6.
- Claims have no priority on the link. In every full run, and in most of `hot-relays`, some relay's payout came an epoch late.
- The winning burst is not paced, so a probe on a collapsed link still makes the modem drop a quarter to two fifths, and the others crawl meanwhile.
- **A second hop can be starved by an overloaded first.** With the slower pings, 1 simulated seed in 200 had a two-hop user's streams silent for 90 s, behind a first hop of 1.9 Mbit/s in a stampede.
  The likely cause is the exit's credit window queued in the first hop's socket, ahead of every new stream. We did not confirm it, and have no reason to think that it needs those pings.
- Anyone who pays for half of a relay's weight of signals can stage congestion, and hold its users to about half of the link. Probes are not slowed. No attacker in the lab tries it.
