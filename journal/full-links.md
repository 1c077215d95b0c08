# What fills an overloaded link

Two misses were left in [crowded-links](crowded-links.md#what-is-left) and [the check of the fault tests](promise-check.md#fault-tests-that-were-changed). A slow burst idled a quarter of a link,
and `stampede` carried payload on 0.66 of its links, against a target of 0.8. We guessed that the first caused the second. **It did not.** The first is fixed, and the second is still missed.

## A slow burst

The test has a burst of 10 Mbit/s on a busy link of 50. Its bound had been lowered from 0.93 to 0.75, and its first 2 s left out. The scheduler kept a fixed headroom for any burst: the whole link for 2 s,
and then an eighth of the link and a seventh of the burst. So anyone who paid one fee could waste much of a relay's link.

Now the headroom is what the burst can use. [The reference](../docs/wire.md#priority) has the rule.

| Headroom for a steady burst with a share `r` of the link | Link in use, in the original test |
| --- | ---: |
| `r²` | 0.86 |
| `r - 1/4`, if that is positive, and the burst's rate no longer read at the tips of its sawtooth | 0.97, with a full queue that cost the burst up to a fifth |
| **The same, and the others keep 1/32 under the capacity** | **0.96** |

The test is back as it was, with its bound of 0.93 and its first 2 s.

**Two cases keep the old headroom**, because there a slow burst is probably the link's doing. One is a probe that has claimed priority, which it does because it reads low. The other is a link with more
flows waiting than fit in a round. A slow burst can still idle a quarter of those links, and a second test holds the first case to 0.75.

| Live, one run to a figure | Scores: p5 | p50 | Links full |
| --- | --- | --- | --- |
| `far-and-slow --scale 0.35 --epochs 6`: before, and after | 0.870, 0.869 | 0.914, 0.914 | |
| `stampede --scale 0.14 --epochs 7`: before | 0.658, 0.656, 0.645 | 0.826, 0.820, 0.825 | 0.667, 0.633, 0.657 |
| Without the exception for crowded links | 0.662, 0.686 | 0.801, 0.794 | 0.663, 0.650 |
| **With it** | 0.652 | 0.808 | 0.655 |

The exception was added for that fall in the median, and one run does not show that it cured it. The first two runs "before" also had an earlier client. A pair of `busy-honest` runs was spoilt by its host.

## Where the missing third goes

The lab now writes `links.csv`, which sorts every byte that a relay's uplink sent. These are percentages of the links that users could reach, in the overloaded epochs of
`stampede --scale 0.14`, which has 7 relays. At full size the measure is also 0.66.

| | The scenario: epochs 3 to 6, of 80 s | Without epoch 3 | Epochs 3 and 4, of 280 s | Epoch 4 alone |
| --- | ---: | ---: | ---: | ---: |
| **Users' payload** | **66.4** | **69.6** | **76.2** | **81.1** |
| Sent to users and origins, and not payload | 9.0 | 10.7 | 5.0 | 6.4 |
| Idle | 7.5 | 0.9 | 9.3 | 1.4 |
| Probes | 6.9 | 7.1 | 1.5 | 1.6 |
| IP and TCP headers of data | 3.8 | 4.2 | 3.6 | 4.0 |
| Segments under 200 bytes: acknowledgements, pongs and credit | 3.7 | 4.5 | 2.8 | 3.7 |
| Ledger requests and claims | 1.6 | 1.8 | 0.5 | 0.5 |
| Lost on users' own paths | 1.1 | 1.2 | 1.1 | 1.3 |

Second hops took 0.1. In four more runs of the scenario, payload was 63 to 66, and probes 7 to 11. The longer run ends before the block and the validator's death.

A capture at two relays splits the second row. Handshakes are reckoned at 3.2 kB for each connection seen.

| | A crowded link of 6.5 Mbit/s | One of 13.5 |
| --- | ---: | ---: |
| Ledger replies, taken to equal the requests | 3.3 | 1.3 |
| Sent to users who had vanished, most of it again and again on the small link | 2.8 | 1.4 |
| Handshakes: 5.7 and 3.9 connections a second | 2.3 | 0.7 |
| Sent twice to users who were there | 1.1 | 1.0 |

The rest of that row is framing, padding, and bytes that arrived as a session ended, which we did not tell apart.

**Once the crowd has arrived, links are 99% busy.** No relay is left undealt, and bursts idle next to nothing. Nearly all of the idle share is in epoch 3, which counts as overloaded by its mean demand, though demand is under
capacity for its first 0.3.

**The target is not impossible by arithmetic, but it leaves 5 points for the whole protocol.** Headers (4.2 at that load), probes (6.9), users' losses (1.1) and the demand that is missing in epoch 3 (about 3) leave 0.85 to a relay
that sends nothing else and is dealt users perfectly. Handshakes, payments, acknowledgements, vanished users and uneven arrival take 19 points, and none of them takes over 5. They would have to fall by three quarters.
[Cutting all that we could think of](crowded-links.md#what-is-left) gave 3, and padding is there for the disguise.

Much of it is the scenario's clock. Probes are paid for by the epoch, and handshakes and fees by the session, whose median is 0.4 of an epoch. Its epochs of 80 s make those 7.5 times as dear as in ten-minute ones.
With `--set live.epoch_s=280 --epochs 5` and nothing else changed, the measure is 0.76, and the epoch after the crowd's arrival 0.81.
