# Why honest relays read low

Scores here are over the shaped link, which counts headers. So 0.955 is perfect over TCP, and about 0.935 over QUIC.

## The problem

The unluckiest twentieth of honest relays scored 0.65 in `behind-walls`, and 0.81 in `busy-honest`. Nobody had traced why. `scenarios/honest-tail.toml` mixes the suspects: NAT, probers up to 240 ms away,
short and long queues, and busy relays. With `RUST_LOG=warn,traces=trace` probers log when each byte came. One run of e217baac, in epoch 3:

| Relays | Scores | What their pulls looked like |
| --- | --- | --- |
| Busy exits behind NAT, with a queue of 40 ms | 0.73 to 0.84 | From far away, stops and lumps from start to end |
| Behind NAT, with a queue of 400 ms | 0.85 to 0.91 | Smooth |
| Busy, over TCP | 0.87 to 0.93 | Smooth, at 0.85 to 0.90 |
| Nearly idle, over TCP | 0.79 to 0.94 | From far away, up to 0.5 s to the first byte, and losses in the first seconds |

## Behind NAT: two faults in how we drove quinn

Users of those relays had the same losses.

- **Quinn's send window counts acknowledged bytes that wait behind a loss.** We had set it to the congestion window plus 20 ms, so each loss stopped the sender for a round trip.
- **Quinn paces by the window, and not by BBR's rate.** A window of two bandwidth-delay products sent twice the link into a short queue.

One download through a proxy that delays, queues and drops datagrams. Each cell has the share of the link that it filled in seconds 3 to 8, and in brackets the share of packets that the queue dropped. One run each.

| Link, round trip, queue, own loss | Before | Send window set at each write, not twice a second | That, and room for bytes behind a loss | Only cutting the window on loss | **All** |
| --- | --- | --- | --- | --- | --- |
| 5 Mbps, 240 ms, 40 ms | 0.69 (32%) | 0.69 (32%) | 0.65 (28%) | 0.58 (10%) | **0.94** (7%) |
| 12 Mbps, 190 ms, 40 ms | 0.72 (30%) | 0.72 (29%) | 0.67 (23%) | 0.71 (3%) | **0.92** (6%) |
| 12 Mbps, 20 ms, 40 ms | 0.92 (26%) | 0.92 (26%) | 0.86 (24%) | 0.89 (2%) | **0.92** (8%) |
| 8 Mbps, 150 ms, 100 ms, 2% | 0.74 (13%) | 0.73 (17%) | 0.77 (15%) | 0.61 (2%) | **0.91** (2%) |
| 5 Mbps, 150 ms, 100 ms, 10% | 0.60 (10%) | 0.58 (10%) | 0.57 (9%) | 0.43 (0%) | **0.83** (2%) |

Neither fix gains anything alone. We first blamed the overrun only, and a fluid model of that fix filled the link. The real connection got slower. Leaving quinn's BBR out altogether read the same as keeping it, so it stays.

## Busy: the users' twentieth cost up to a tenth

A pull leaves users 1/20 of the link, in quanta of 512 bytes. With their headers, that took 6.5 to 11% off the pull. The reserve is now 1/32, which is what a pull's reading allows for.
At 1/32 flat, 40 users of a 5 Mbps link waited 1.1 s for a turn, so a crowd still gets up to 1/20.

Adding 1/20 to every reading would have met the target too, and raised every cheat's score alike. We did not.

## Far away

A pull in the lab lasts 5 s, with 0.42 s allowed for its start. A real one lasts 34 s, with 1 s. So a slow start that costs a tenth here should cost under 2% there. That is arithmetic, and we changed nothing.
A second visit after a low reading was not built: these readings are low for their path, and not by chance.

## Before and after

Commits e217baac and 285bf84b took turns on one machine of 32 cores, three times each, and ran both scenarios at once. Each run judges only one epoch, soon after the launch, with 40 relays. So the 5th percentile is the second worst relay.
The second run of e217baac had to wait for its host's processors over three times as long as any other, and probably reads low for that.

| | 5th percentile: before | After | Median: before | After |
| --- | --- | --- | --- | --- |
| `busy-honest --scale 0.5 --epochs 4` | 0.862, 0.665, 0.873 | 0.837, 0.886, 0.873 | 0.907, 0.889, 0.906 | 0.924, 0.918, 0.923 |
| `far-and-slow --scale 0.4 --epochs 3`, with epochs of 75 s and 2 of warm-up | 0.798, 0.519, 0.715 | 0.834, 0.751, 0.853 | 0.898, 0.843, 0.882 | 0.910, 0.910, 0.913 |

**The medians rose by about 0.02, and the target of 0.9 at the 5th percentile is missed.** `busy-honest`'s tail did not move beyond its noise. The second `far-and-slow` after the change missed its own 0.8, and paid 0.979. That scenario's
probes took 12 to 13 link-seconds, against 13 to 15 before, since its one judged epoch still has the launch's pulls.

`honest-tail.toml` ran once before and once after, on 4 cores. Its 5th percentile went from 0.739 to 0.787, and its median from 0.870 to 0.893. The six exits behind NAT with short queues went from 0.73 to 0.84, to 0.82 to 0.92.
Three idle relays now lost about 7% for failed probes in earlier epochs, when the host was 90% busy. We have not traced that.

What is left is mostly slow, busy links with queues of 400 ms, and distant ones with queues of 25 ms over TCP. In the first run's traces, several distant pulls ran flat at about 0.7 of the link for seconds. That looks like the relay's own
5 s hold on a burst that has overrun the link, at a rate from an estimate that is still too low. We have not confirmed it.
