# How a link is probed

Every figure is from one run of the lab's live form on a quiet 8-core machine, with 60 s epochs. Scores are
over the lesser of claim and link; TCP's own overhead makes 0.955 a perfect score. With 20 to 40 relays a 5th
percentile is one or two of them, and we saw it move by 0.1 between runs that should have been alike. Each run
leaves `votes.csv`, with every vote beside the truth.

## A probe is a download

A second of a volunteer's link is about the size of a user's video segment, so a turn is just that: one fetch
of a fixed size. A fixed size leaves nothing in flight to overshoot the budget, and is taken from what earlier
committees found, so that a false claim costs nothing. On `busy-honest` nine turns and an audit come to
7.6 seconds of the link. That misses the aim of 6, which turns alone would meet (5.8).

## The busy relay, and what we got wrong

The first rule for the relay was that *any* channel waking from a pause may burst, new ones first, while the
rest keep a tenth. It passed its unit tests. On `busy-honest` the turns were right and the audits were ruinous:
a full link's line of bursts never emptied, an audit's later fetches waited in it, and one relay in nine was
held to a tenth of its link. The low score then made the relay call itself crowded, its users moved, and every
move was a new channel in someone else's line.

Heavy users move most of the bytes, and need no burst. Now only channels that have carried less than any audit
does may queue, least-carried first, and a relay is crowded by its link and not its score (1899624). An audit
also takes the better of its last two fetches. At half scale:

| | 5th percentile | Median | Pay of the worst-off 1% |
| --- | --- | --- | --- |
| everyone queues; others keep a tenth | 0.56 | 0.84 | 0.55 |
| young channels queue; others keep a tenth | 0.69 | 0.84 | 0.995 |
| **young channels queue; others keep a twentieth** | 0.82 | 0.88 | 0.997 |
| the same, crowded at 0.7 of the link, not 0.85 | 0.74 | 0.88 | 0.995 |
| the same, squeezing the others harder | 0.73 | 0.88 | 0.986 |

The first row had 12 seats and the others 20. The starting design's "about a fifth" for the others would have
capped every busy relay at 0.76. A twentieth stalled a crowd of forty for over a second in the scheduler's own
test, so a crowd gets up to a tenth.

## Comparison 1: turns, or the whole committee at once

Built in 2629e0c and removed in b9c9b14. All nine seats pulled for one shared span, as long as nine turns, from
relays that shared equally and gave no bursts. The score was the sum of the shares, none counted above the
median, less the two largest.

| `far-seats`, no audits | Median, first epoch | Median | Best | Pay |
| --- | --- | --- | --- | --- |
| **turns** | 0.81 | 0.83 | 1.00 | 0.995 |
| at once | 0.54 | 0.11 | 0.77 | 0.807 |

The first epoch is the fair figure (that for turns is from the run with audits, which begin later). The trim
alone costs two ninths, and nine flows among a busy relay's users get only their share. The collapse afterwards
was a loop with our own relay: underscored, it ran over its cap, slowed everyone to its score, and so slowed the
probes. Bursts are what break that loop, and a committee that needs equal shares cannot have them. Even an idle
relay could not reach 0.85, so we did not go on to attack it.

## Comparison 2: short turns in every epoch, or long ones in rotation

Built in 11ee947 and removed in 7980a3b. Each address was measured in one epoch of three, with turns three times
as long.

    tollgate-lab run scenarios/far-seats.toml --form live --out DIR \
        --tune params.turn_ms=350 --tune params.audit_ms=0 [--set relays.burst_s=0.5]

![Score against probe budget](probing-budget.svg)

| Turn | Link-seconds | 5th percentile | Median | Pay | Highest score with a burst allowance |
| --- | --- | --- | --- | --- | --- |
| 175 ms | 3.3 | 0.61 | 0.84 | 0.999 | |
| 350 ms | 4.0 | 0.55 | 0.82 | 0.998 | |
| 700 ms | 5.8 | 0.66 | 0.83 | 0.995 | 1.51 |
| 1300 ms | 10.3 | 0.75 | 0.87 | 0.996 | |
| **700 ms and an audit** | 8.6 | 0.65 | 0.84 | 0.996 | 1.15 |
| 2100 ms, in rotation | 5.1 | 0.41 | 0.84 | 0.980 | 1.00 |

- Accuracy hardly depends on the budget. A turn is never shorter than four round trips, which is why the two
  shortest cost more than their names say.
- Rotation's median is no better, and its tail is worse: a poor figure stands for three epochs, and its pay missed
  the target.
- Rotation wins on links with a burst allowance, here half a second's bytes at any speed. That is the price of
  promise 4 as written: a relay that overclaims on such a link scored up to 1.51 on short turns. An audit's last
  fetch is twice a turn and brought that to 1.15. An allowance of several seconds would fool both.

**A miss.** `busy-honest` puts no delay between seats and relays. With 20 to 200 ms the default scores 0.84 and 0.65
against targets of 0.85 and 0.7. The loss is all on links with a 40 ms queue (median vote 0.79, against 0.91 with
400 ms), where we suppose that a new connection's start overflows the queue. Turns of 1300 ms meet both targets, and
leave no budget for audits.

## Shorter near, longer far

Two misses were left: the budget, and far seats. They pull opposite ways only if every turn is the same length. The
poor votes from far away were not spread out, but fell at about 0.6 or 0.9 of the link, and nearly all on 40 ms queues.
We took the lower ones for turns that ended while the connection was still mending its start. So the least length went
from four round trips to seven, and near turns, which never needed 700 ms, went to 450. Audits went from 3 s to 1.3:
a relay that looks for probes knows them anyway, and what is left is about one fetch of twice a turn, for burst allowances.

| One run each | Link-seconds | 5th percentile | Median | Pay |
| --- | ---: | ---: | ---: | ---: |
| `busy-honest` at 0.35 of its size, before | 8.2 | 0.83 | 0.90 | 0.999 |
| **the same, now** | 4.9 | 0.86 | 0.91 | 0.995 |
| the same, on a later build | 5.0 | 0.82 | 0.91 | 0.996 |
| `far-seats`, before | 8.9 | 0.63 | 0.85 | 0.993 |
| **the same, now** | 7.7 | 0.74 | 0.86 | 0.998 |
| the same, with a burst allowance of half a second | 9.1 | 0.83 | 0.94 | 0.996 |

The relay's scheduler changed between some of these runs, and a 5th percentile of 20 relays moves by 0.1 by itself, so
`far-seats` meets its targets only narrowly. Far seats still cost more than the aim of 6. With the burst allowance the
highest score was 1.11, over the target of 1.05 as before; from near seats, whose fetches are now shorter, we expect worse
and have not measured it. In `cheaters` at a fifth of its size the other attacks were unmoved: `drop_and_pad` 1.18, and the
rest at most 0.99.

## The attack that still wins

`favor_probes` slows everyone that it does not take for a probe. Reports name their channels, so it can train on the
last epoch, and it scores about 3.2 times what it offers, against a target of 1.25. We tried two designs.

1. Ordinary channels and handshakes, secret moments, idle time, varied sizes and audits, fetched from the seat's own
   hosts: 3.16. Destination, source address and flow shape each named every probe alone.
2. The same, fetching from where users do, and with the source address kept from the attacker, as a perfect pool of
   addresses would: 3.18. Destination fell to chance (AUC 0.50), and flow shape alone was enough. Part of that was the
   lab's probes asking in fewer bytes than its users; `docs/threat-model.md` has the runs since that was put right.

A third, in which audits were long-lived users, has [a page of its own](covert-audits.md).

We do not think that any disguise is enough. A relay can always slow the channels that have carried more than an
audit can afford to, and those carry most of the bytes. To any one visitor that relay is the same as a busy honest
one. The two differ only in their volume of receipts, which a relay can buy from itself for 2%; and users' complaints
can be bought or forged the same way. What bounds the attack is not the score: the relay is paid only for what it
delivered (1.000 in these runs), though few of its users leave ([witnesses.md](witnesses.md)). The full form once assumed that an audit
is not recognised, and so scored this attack 1.00. It no longer does.

## At full size

One run each of b9c9b14, shared between two 8-core machines, with its control. One such machine alone falls behind,
and the run is void.

- `busy-honest` met every target: scores 0.79 at the 5th percentile, 0.90 at the median and 1.00 at most, pay 0.995,
  goodput 0.968 of that with no probes, 7.8 link-seconds. But users do feel the probes: one transfer in a hundred was
  silent for 4.2 s, against 2.5 s without them, so we have not shown that a probe never stalls a user for over a
  second. The payout wait, which that scenario does not bound, was 62 s at the 99th percentile; we did not find why.
- `cheaters` missed one target: `favor_probes` scored 3.16. The rest: `drop_and_pad` 1.14, `bait_and_switch` 0.97,
  `self_deal` 0.95, `wait_for_committee` 0.94, `inflate_claim` 0.93, `shared_link` 0.27. Smeared relays kept 0.988 of
  their scores, and honest ones 0.999 of their pay, at 8.5 link-seconds.

## Bugs that tests found

- A seat's hosts used their TLS knock as a password, and a relay that forwards to a second hop is told the knock. We saw
  it while chasing a failure of the test with a non-exit.
- That test's rows also showed failed turns being recorded as audits of zero, which would have held down any relay
  that had been offline for an epoch.
- Seats with equal links were passed over all together or not at all, so with 35% of the stake on slow links none was,
  and the fastest relays scored 0.4 (243f4c4).
- Anyone could register at a victim's address and take its share of the seat's link. Room is now given only to those
  that answer there.
