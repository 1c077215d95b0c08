# How one probe reads a link

## The problems

- With probers 120 to 230 ms away, half of the links that slowed and came back kept their low score (`links-come-back.toml`, 5th percentile 0.43). Some scored twice their link while it was slow.
- Real pulls of 34 s read 0.84 of the link at the 5th percentile, and 0.90 at the median.
- Plain shaped links with no delay and no users scored 0.89 to 0.96 of a TCP transfer.
- A relay with one endless download left its link idle for 27 s of 90, in epochs of 10 s.

**Every run here is small, was made once, and is void by the lab's rule.** We had 4 cores, whose idle time went to compilers, so they were always over 95% busy. The hosts were behind for at most 0.3% of the judged time.
`links-come-back.toml` at full size starved them, as did two runs at once, and we dropped those runs.

## Short probes from afar

We ran `links-come-back.toml` with 9 relays, 9 probers and 20 users, slowed 6 of the links, and replayed 856 traces against the true links. There were two causes.

**A probe that ends in slow start reads its own size.** Its last flight is about half of its bytes, and its size is 2.5 round trips at the expected rate. So the wide stretch read 1.06 of the expected rate on links that were 2.2 times
as fast. Narrow stretches did see more, but were cut to the expected rate, because they often read far too high.

**They read too high because of repairs.** A probe that is sized for a faster link overflows the queue, stalls for one or two round trips, and then gets all that waited at once. The fit from above assumes that some point near a
stretch's start is on time. After such a stall none is.

| First tries from afar, over the link: 25th, 50th and 90th percentile (replayed) | Link as expected | Link fallen to 0.45 | Link risen 2.2 times, over the expected rate |
| --- | --- | --- | --- |
| The wide stretch | 0.77, 0.84, 0.91 | 0.57, 0.78, 0.94 | 1.02, 1.06, 1.19 |
| The best narrow one, uncut | 0.87, 0.96, 1.00 | 0.86, 1.01, **18.6** | 1.28, 1.39, 1.78 |
| The same, never starting within 2 round trips of a stall | 0.86, 0.96, 1.00 | 0.59, 0.80, 0.96 | 1.28, 1.39, 1.78 |
| With 9 round trips | 0.84, 0.95, 1.00 | 0.36, 0.74, 0.96 | 1.24, 1.38, 1.78 |

Second tries were worse: 5.3 times the link at the 90th percentile, and now 0.98. Also timing the bytes just before the first stall lifts their 25th percentile from 0.86 to 0.91, and their 97th stays at 1.00.

Once narrow stretches can be believed, they tell a risen link from a steady one for no more bytes. A reading of 9/8 of the expected rate now brings one warm try of 0.4 s, which shows the whole rise.
We did not make every probe longer, nor size probes for a rate that the relay once had. The first costs every relay in every epoch, and the second misses a link that was never faster.

| Run | Links back two epochs later | Most over a slowed link | 5th percentile | Link-seconds |
| --- | ---: | ---: | ---: | ---: |
| Before | 2 of 6 | 2.06 | 0.41 | 5.5 |
| After | 6 of 6 | 0.92 | 0.85 | 4.6 |

The second run had one validator, and lacked only the timing before a stall. Its worst relay was never slowed: its first pulls met a starved host. The six that came back scored 0.92 to 0.94.

**It has a cost.** While they were slow, four links scored 0.49 to 0.73 in some epochs, where the worst had been 0.78. In epochs of 50 s, six slowed probes meet within 10 s, and false high readings used to hide that.
A token bucket whose first tries read 9/8 to 3/2 of its rate pays for the small try in every epoch.

## Plain links

Pulls sustained 1.00 of a TCP transfer. Short probes read 0.92 on the link of 20 Mbps, epoch after epoch. That confirmed the rate, so no second try followed, and the score is the lesser of the two.
The traces run flat at 0.92 until the queue overflows, and a warm try reads 0.98. We take the difference for the relay's acknowledgements of an origin that sends everything at once, but captured no packets.
A reading from 0.9 to 0.95 now gets the same small try. Reporting the expected rate for it would have been free, and would have published a figure that nobody measured.

In one judged epoch of 45 s, links of 5, 20 and 50 Mbps scored 1.00, 0.93 and 0.96 before, and 0.96, 0.95 and 0.96 after. In the launch's epoch, where probes collide, the slower two scored 0.97 and 0.92 before, and 0.85 after.

## A probe that has ended

A burst kept users at their reserve for its first 2 s, even if it had finished. A priority claim also outlived its stream by 2 s, and held the next probe at the reserve: traces show probes that get 512 bytes at a time until they claim too.
A burst now ends with its connection's last stream. The relay with one endless download was then idle for 0 s of 90, and carried 19.9 of its 20 Mbps, where it had carried 12.7.

## Long pulls

`honest-tail.toml` with 7 relays, 35 users and pulls of 34 s, in the epoch of its launch. Each relay's figure is the median of its 3 pulls. Users spend a third of that epoch beside a pull, where a real network's spend 0.24%.

| | Worst relay | Median | Busy, distant, TCP | Users' stalls, 50th and 99th percentile | Transfers, 95th percentile |
| --- | ---: | ---: | ---: | --- | ---: |
| Before | 0.834 | 0.892 | 0.865 | 0.77 s, 5.2 s | 53 s |
| **BBR kept out of PROBE_RTT** | 0.815 | 0.906 | 0.909 | 0.78 s, 5.9 s | 58 s |
| That, and a reserve of 1/64 (not kept) | 0.886 | 0.933 | 0.908 | 0.75 s, 5.2 s | 52 s |

- **PROBE_RTT.** A measured socket restarts BBR every 9 s, and is held to 17/16 of its old estimate until BBR settles. Origins do the same. The dips at 10 s, 21 s and 31 s are gone from the traces.
  The second row's worst relay uses QUIC, which this does not touch, and its pulls were ragged in the first row too. We suspect the host.
- **The reserve stays at 1/32.** Captures of four busy relays showed users offering 4.5 to 10% of the wire. The third row halves only `RESERVED_SHARE`, so a crowd still gets a quantum each in every 0.5 s, and stalls did not grow.
  But a new channel's first 12 kB then took seconds beside a pull, and `staged_bursts_displace_a_pull_unless_it_claims_priority` failed. Keeping 1/32 while a new flow waits did not mend that, and failed two more of the
  scheduler's tests, one for a stall. Serving new flows first within the smaller reserve is the next thing to try. The smaller reserve was not run alone.

**The targets of 0.9 and 0.92 are missed.** A busy relay of 5 Mbps with a queue of 40 ms gives about a tenth of its link to users' quanta and repeats.

## First pulls in a crowd

If a crowd spoils a relay's first three pulls and spares its short probes, it looks like a link with a burst allowance, and waited a mean of 24 epochs for a routine pull. From version 4 such a relay is pulled once more after 2 calm epochs,
until all five kept pulls agree. In the ledger's tests its score is whole in its fifth epoch. A real burst allowance pays two more pulls, once. `stampede.toml` was not run, so we do not know how much of its 0.61 this is.

## Cheats

`crooked-links.toml` with 10 relays and 16 users ran once before and once after, side by side, the second with the reserve of 1/64. A token bucket scored 1.59 and then 1.56 of its link, holding back 0.77 and 0.75, and four identities on one link 0.95 and 0.98.
Scores followed a drop in 1.6 epochs both times. Probes took 8.4 and 9.7 link-seconds. `cheaters.toml` was not run.

## Not tried

- Pulls over UDP lanes. The lab's relays offer none.
- Charging newcomers' first 32 KiB and all headers to the reserve, or larger quanta during a pull.
- Holding the pull's own socket under the link. Behind a queue of 40 ms it offers up to 105% of the link, and the losses hit users too.
- Ending a short probe when a census opens. In 1 of 6 simulated draws, a probe that had collided with another ran for 10 s, through the window, and the figure fell from 4.9 to 4.0 Mbps.
- [J39](bugs/bug-j39-neighbours-delay-a-newcomer.md), and [a budget that a bad spell has spent](bugs/bug-relays-lead-1-score-stays-low.md).

## At full size

`links-come-back.toml` ran whole at 2105967e, once, on 10 cores and with no control run. That has teams too. It was not void, and met every target: a 5th percentile of **0.900**, from 0.43, and a top of 0.958. Probes took 6.2 link-seconds, and users' stalls 2.3 s at the 99th percentile.
