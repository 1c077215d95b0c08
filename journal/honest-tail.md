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
5 s hold on a burst that has overrun the link, at a rate from an estimate that is still too low.

## On the multiplexer

**The 5th percentile still misses 0.9.** We traced the 85 pulls of one run of `honest-tail.toml` at "transport: carry each session on a multiplexer with several lanes". It scored 0.841 and 0.895 at the 5th percentile and the median,
on a host that was 98% busy. Nearly every low score was the sustained rate, and not the short probes.

| Cause | What it took from a pull | Done |
| --- | --- | --- |
| The hold on a burst. The losses that ended the short probe's slow start began it, and it then paced the pull by a low estimate. It was on in 4 of the 5 slowest. | Up to half | It now takes 1.5 s of overrun |
| Users of a busy link under 12 Mbps, with their headers and acknowledgements | About 5.5% | Nothing. Quanta of 1,300 bytes saved none of it, in two void runs. |
| Up to 0.5 s to the first byte, and repairs behind a queue of 40 ms | 10 to 20% of 5 s | Nothing |
| Some links behind NAT ran at half speed for 2 s | Up to a fifth | Not traced |

Without the early hold, an older burst took a third of the link from the winner in the scheduler's model. So older bursts now have no priority on an overrun link.

These four runs were made at once, on 7 cores each, with `--epochs 3 --set warmup_epochs=2`. Each judges one epoch of 24 relays, so its 5th percentile is the second worst relay. The first row's rules gave 0.757 and 0.878 on another, busier host.

| | 5th percentile | Median | Link-seconds | Users' transfers at the 95th percentile, s |
| --- | ---: | ---: | ---: | ---: |
| Probes on TLS, and the early hold | 0.784 | 0.896 | 7.3 | 17.5 |
| The later hold, and pulls claim priority at once | 0.742 | 0.887 | 7.9 | 11.3 |
| And probes on UDP | 0.702 | 0.884 | 8.5 | 10.5 |
| And second tries of 0.4 s | 0.754 | 0.877 | 9.7 | 12.4 |

**No change showed a gain**, and we do not know what the later hold gains by itself. It stays for what the traces showed. Probes stay on UDP, or a relay could favour TLS.
"prober: claim priority as a pull begins" was removed, and the shorter tries were not kept.

What was kept then ran once in each of these. None was void.

| | 5th percentile | Median | Pay | Link-seconds |
| --- | ---: | ---: | ---: | ---: |
| `busy-honest --scale 0.4` | 0.850 | 0.886 | 0.998 | 3.0 |
| `far-and-slow --scale 0.4 --epochs 7` | 0.863 | 0.904 | 0.995 | **6.4** |

The busy median is 0.035 under that of the session before the multiplexer. Plain links that were shaped by hand read 0.97 of a TCP transfer with probes on UDP, and 0.98 to 1.01 on TLS.

### What is left

- **The UDP lane's 0.97.** Its headers, or its drain of the queue every 5 s, cost every open relay about what the tail lacks.
- **A low first score lasts.** Three pulls within 1/5 of each other end the doubt, and two routine pulls are then needed to move their median.
- On simulated TCP paths with 0.5% loss on each leg, a link of 5 Mbps scores 0.69 to 0.80 (`prober/tests/census.rs`). The next section traces that.
- After a loss, 1 second try in 8 read over 1.1 of its link, and some over 3 times. That raises no score, but can order needless pulls.
- **Give each run of the lab its own cores.** Two runs on 4 cores, and six on 24, all scored medians of 0.26 to 0.44, and the lab called only the two void. We first took that for a regression. It was on older commits, and is not traced.

## Where the rest goes

**The 5th percentile still misses 0.9, and most of the gap is the users'.** We captured all that 11 relays of `far-and-slow.toml` sent during their pulls.

- Everything but the pull took **8 to 16% of the wire**, with 13 to 32 connections active. The scheduler gives users 3 to 5% in payload. Packets under 500 bytes alone took 1 to 4.7%, and most on the slowest links.
  A busy relay's pull therefore runs flat at 0.82 to 0.87. Only starving its users, or crediting bytes that no prober saw, would lift that to 0.9.
- The lowest scores are of distant links with a queue of 25 ms, where TCP repairs losses from start to end.
- **No packet was UDP.** The lab's relays have no cover site, so they offer no lane. We had been blaming the UDP lane for 3% that these runs do not pay.
- The dips to half speed for 2 to 3 s also happen without NAT. They are still not traced.

The simulated links read low because their downlink is no faster than their uplink, and the origin's BBR kept overflowing it. Origins now have the same brake as relays. That took 8 such links from a mean of 0.70 to 0.76,
and three with no random loss to 0.86. With a downlink 4 times as fast it changes nothing, for queues of 25, 50 and 400 ms. Also braking the relay's own socket during a pull gave 0.78, and no gain with the faster downlink, so we left that.

| One run each, none void | 5th percentile | Median | Link-seconds | Over 0.9 of the link after two epochs of probing |
| --- | ---: | ---: | ---: | ---: |
| `many-prefixes --epochs 10` | 0.888 | 0.942 | 6.2 | 57 of 59 |
| `market --scale 0.3 --epochs 7`, 20 probers | 0.888 | 0.930 | 4.3 | 49 of 53 |
| `busy-honest --scale 0.15 --epochs 9`, 12 probers | 0.859 | 0.911 | 3.4 | 5 of 11 |
| `far-and-slow --scale 0.3 --epochs 6`, 18 probers | 0.843 | 0.907 | 6.2 | 17 of 30 |
| The same, before the brake | 0.849 | 0.906 | 6.3 | 15 of 30 |

In short runs of `many-prefixes` the 5th percentile was 0.907, 0.921 and 0.899 before the brake, and 0.879 and 0.890 after it, with equal medians. That is the third worst relay of one epoch, so we cannot rule a small cost out.
Twelve runs of `busy-honest` at scale 0.6 on 10 cores, and of `far-and-slow` at 0.55 on 8, were all void, with medians from 0.04 to 0.89.
