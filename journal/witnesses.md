# The users as witnesses

## The problem

`favor_probes` slows everyone whom it does not take for a probe, and scored 3.1 times what it offered. Two disguises
had failed ([probing.md](probing.md)). Users need no disguise, so we let them measure the relay themselves. **We built
it, attacked it and took it out again**: it measures well, and its votes are for sale. It is in be9eec0, its attackers
are in c23fb69 and 558066a, and 967e5fb removes it. A second try, in which [users only leave](#letting-users-leave), went the same way.

Every figure is from one live run on a quiet 8-core machine, with 60 s epochs, and none was void. The world is
`watchers.toml` made as busy and uneven as `cheaters.toml`: 60 relays, 750 users, 24 seats, 190 Mbps, its `relay_pull`, and
15 relays that slow to 0.3 from epoch 3 of 8. A *replay* is a script run over every byte that users received in such a run.
Audits were the old kind, which these cheaters all recognise.

## The design

Each receipt carried one more signed byte: the pace of the user's own downloads, and whether that was a *complaint* or
only a floor. So a relay could not be paid without handing in its review. The ledger weighed reviews by the bytes that they paid
for, in a small histogram for each relay, and kept nothing more for each channel. If complaints outweighed all that spoke of more,
and came to under three quarters of the score, they became the score, though never so low as to hold back pay. Against a
relay that sat on its receipts, clients handed in some complaints themselves. Against a seat that complained and then had its
probe refunded, a channel could do one or the other. The log would have shown each channel's pace to within a tenth,
which is a fingerprint of the user's link.

## A busy relay and a throttling one can be told apart

We had written that they cannot. To one user they are alike, but a link that is shared fairly gives each user what the others
leave, so pace and volume add up to the link. In replays, as a share of the link, the median and in brackets the 5th
percentile for honest relays or the 95th for cheaters:

| Estimate | Honest, 15-35% full | Honest, over 55% full | Cheater, busy |
| --- | --- | --- | --- |
| Mean pace alone | 0.56 (0.27) | 0.33 (0.15) | 0.20 (0.24) |
| Mean pace + all volume | 0.82 (0.58) | 0.98 (0.75) | 0.44 (0.49) |
| Median pace + all volume | 1.12 (0.88) | 1.16 (0.89) | 0.49 (0.54) |
| **Median pace + the others' volume** | 1.00 (0.75) | 0.91 (0.75) | 0.30 (0.34) |

The textbook formula, the second row, fails twice. Probes' bursts stall users, which drags a mean down. And with four heavy
users, much of the volume is the witness's own, and is counted twice. The sum of the squares of the channels' bytes
takes that out, for one number for each relay.

## Slow users and slow sites

Our first client timed from the first byte, in laps of a second, and complained when its median was a fifth under the best median
that it had had. That caught 10 cheaters of 15, and ruined `slow-users.toml`, where nobody cheats: the median score was **0.65**,
and the 5th percentile 0.29. We had guessed that comparing a user with itself would cancel its link and its sites. But
the best of many noisy medians is no baseline, and after a loss bytes come in lumps, which gave a user who mostly got 4 Mbps a lap of 45.

The second timed each answer from its *request*, so that lumps cannot flatter it and a relay cannot hold it back. And it used
the fact that a throttle is a ceiling, which slow sites are not: it complained only if the 85th percentile of its latest
downloads was under two thirds of what had been *usual*. We chose that among 1,500 settings by replay, and then ran it on a new seed.

| | `slow-users`: 5th percentile, median | `busy-honest` at half size | Cheaters cut by epoch 6 | Their score over their offer |
| --- | --- | --- | --- | --- |
| No reviews | 0.81, 0.89 | | 0 of 15 | 3.07 |
| First client, cheaters that trickle | **0.29, 0.65** | 0.82, 0.89 | 10 | 1.96 |
| Second client, cheaters that hold back | 0.75, 0.88 | 0.81, 0.89 | 9 | 1.90 |

So it can be made safe from accidents. It still misses 1.25, since the measure adds up scores, and a relay with hardly any heavy
users has no witnesses: one such of 50 Mbps outweighs several that are caught. Replays had promised 1.13, but they were of one run,
and who draws which users changes from run to run.

## Why it is gone

| Attack on the second design | Costs the ring | Result |
| --- | --- | --- |
| Serve 30% of downloads at full speed | Nothing | 2.37; 2 of 15 are cut |
| Sign for a quarter of its own link, with praise | 126 MB in fees, over 15 relays | **3.08**; none is cut while it does |
| Pay the six best honest relays 3% of all demand, with complaints | 229 MB, which the victims get | They score 0.77 of their links, against about 0.94 when left alone (there was no control run): **0.82**, where the target is 0.92. Two fell to a tenth |

The first is the price of tolerating slow sites: a relay that slows some downloads looks exactly like sites that are slow. The other
two are one fault. Nothing tells a user from the ring's client, so **an idle honest relay with bought complaints is, on the log,
the same as a cheater with real ones**. A typical relay is judged by 1/160 of the demand in `cheaters.toml`, so any rule that lets
its users cut it lets a ring with 3% cut about five relays of its choice. And praise is fifty times cheaper than slander, since the ring pays itself.

We looked for a way round, and found none.

- **Bound the cut by what the complainers pay.** To keep 0.92 for the victims, a byte of complaint may take at most 2.6 bytes off a cap.
  At 2.5 the cheaters replay at 2.7, at 8 at 1.9, and at 16 at 1.6.
- **Let any fast review refute.** It protects only victims that have heavy users, makes praise cheaper still, and replays at 1.4 to 1.6 in place of 1.13.
- **Count only receipts that the relay hands in**, or let it waive a complaint with its pay. Then a cheater keeps its complaints back too, and a
  slanderer need only really take the bytes. Whatever lets an honest relay refuse a review lets a cheater do so.
- **Count only channels under a ticket**: a relay that the directory dealt to a paid pass. The ring cannot aim a pass, but a pass costs 1 MiB and shows four
  relays, so a ticket to one of its own tenth costs 2.5 MiB and lasts a day. Outvoting fifty users is 125 MiB a day, where the fee on filling
  a 20 Mbps link is 3 GB. To bite, passes would have to cost about as much as users' traffic. Tickets would also tie a user's channels together. Not built.

A witness has to be someone whom the ring cannot multiply, and whom the relay cannot pick out. A seat is the first and a user the second, and we know of nobody who is both.

## Letting users leave

We had said that clients leave such a relay. Few do: the only rule is a floor of an eighth of the best speed seen,
and at most 4 Mbps, which a throttle to 0.3 seldom trips and a relay that holds answers back never does.

A user's own choice needs no trust and cannot be outvoted, and a false alarm costs it only an opening fee. So 967e5fb kept the second client's
stopwatch, and told nobody anything. A client left when the 85th percentile of its latest downloads was under
half of both the relay's score and what had been usual. Without the score, nobody would stay with a small relay. In replays:

| Leaves when | Cheaters keep this share of their users' bytes | If they spare a quarter | Moves for each heavy user's epoch: calm, `busy-honest`, `slow-users` |
| --- | --- | --- | --- |
| The median is under two thirds of the usual | 0.13 | 0.17 | 0.14, 0.40, 0.30 |
| The median is under half | 0.17 | 0.21 | 0.13, 0.36, 0.20 |
| **The 85th percentile is under half** | 0.25 | 0.32 | 0.03, 0.16, 0.07 |

Real runs did not bear that out. The first had few departures, and we supposed that clients with short sessions knew only stale
scores, so 5407bb7 read them again. The first two rows are one binary, with the rule and without it.

| | Cheaters' share of all users' bytes: epoch 2, then 4 to 7 | Departures for slowness | Demand met |
| --- | --- | --- | --- |
| Users stay | 0.19, 0.170 | 26 | 0.960 |
| Users leave | 0.22, 0.161 | 128 | 0.952 |
| Users leave, without reading scores again | 0.27, 0.161 | 79 | 0.964 |
| `busy-honest` at half size, the same two builds | | 399, 263 | 0.923, 0.939 |

That is within what two runs of one seed differ by, and users were no better served. Our guess is that a replay flatters because it does
not bring a cheater, whose score is still high, everyone who leaves some other relay. Honest scores did not suffer (5th percentile and median
0.84 and 0.89 on `busy-honest`; 0.83 and 0.89 on `slow-users`, with the earlier build), but busy relays were left about twice as often as the
146 times of a run without the rule. Five epochs may be too few to show a gain. We could show none, so fde7b0a removed it.

So the attack stands at 3.1. The cheater is paid only for what it delivers, and keeps most of its users.
