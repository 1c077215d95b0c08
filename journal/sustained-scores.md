# A score is what a link sustains

Scores here are over the link. In the lab, links count packet headers, so 0.955 is perfect. Each figure is from one run.

## The problem

A probe was half a second of the link, and its figure was the slope of its second half. Outsiders left the relay alone and shaped its link by hand:
token buckets of 3 s and 10 s scored 4.2 and 7.3, four identities on adjacent addresses 3.9, a forwarder that released bytes in lumps 2.9, and
holding back one segment in 16 scored 1.4. Our own runs had hidden this, since in short epochs the probes drained the buckets. Honest relays were
wronged the other way: 0.71 at the 5th percentile with distant probers, for 8.8 link-seconds an epoch, and 0.04 in overload.

One probe was doing two jobs. To be cheap it had to be short, and to be right from far away it had to skip its own start. Both are what a cheat needs.

## The design

Split the jobs. [The reference](../docs/spec/scores.md) has the rules.

- A **long pull** of 34 s sets the rate, and is strict: bytes over time, counted from the request.
- Nine **short probes** an epoch can only keep the score there or lower it. So they may be generous, and stop as soon as they confirm the rate. From
  nearby that takes 0.2 s, and nine of them cost less than four did before.

That made several older defences unnecessary: audits, the starter level, the rule that a rise needs two committees, scaling a group's votes to their
joint curve, and the hash chain with its slashing. The ledger never checked a probe's time against that chain. What does need proof is *who* pulls,
or colluders would pull in every epoch and fill each relay's history. That is now one VRF output for each prober and epoch.

There are fewer rules, but not less code: the prober and the scorer grew by about a fifth, mostly for second channels, remote measurers and budgets.

## One long pull by a few probers, or the whole committee's turns end to end

The second was built in "measurement: try the whole committee's turns laid end to end, in place of three long pulls", and removed in the commit that
begins "measurement: remove the committee's turns". Nine probers each pulled for a ninth of the budget, in consecutive slots. The figure was their mean,
with none counted above the median; a median alone lets a relay starve four turns to feed five.

![Error against budget](sustained-budget.svg)

| Link-seconds for one measurement | Three pulls: median, 5th percentile | Nine turns: median, 5th percentile |
| ---: | --- | --- |
| 6 | 0.92, 0.42 | 0.58, 0.16 |
| 12 | 0.92, 0.51 | 0.63, 0.12 |
| 25 | 0.93, 0.69 | 0.74, 0.29 |

Those are first scores of 50 idle relays, with 14 probers of 25 to 120 Mbps up to 240 ms away, and queues of 25 to 700 ms, before the fix to BBR below
(`--tune params.pull_ms=… --tune params.pulls_in_turn=true`). Every turn pays for a request's round trip and for the end of a slow start, and a prober that
is late runs into the next one's turn. We did not run turns at the full 102 link-seconds, where that gap should narrow.

The cheat's side is from [a model](sustained_scores.py). With no colluder, turns win: one window of 102 s holds a 10 s bucket to 1.18, against 1.32 for
three of 34 s. But a colluder takes nothing in its turn and is counted all the same, so with a tenth colluding the mean is 1.33, and one committee in 19 gives 1.77,
which then stands until the next measurement. A smearing colluder likewise takes a ninth off an honest relay. Turns also need a start time that the whole
committee knows, and 61% of committees have a colluder to pass it on. A pull needs no agreement with anyone, and a routine one costs a third as much. We chose pulls.

## Token buckets

![A token bucket's gain](sustained-buckets.svg)

| Bucket, in seconds of the link | 1 | 3 | 5 | 10 | 20 | 30 | 60 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Score with the best claim, in the model | 1.04 | 1.12 | 1.18 | 1.32 | 1.62 | 1.91 | 2.79 |
| Best of the claims that we ran | | 1.09 | | 1.30 | 1.60 | | |

The runs were unmodified relays behind `tc tbf` at 20 Mbps with a peak of eight times that, in ten-minute epochs. They read a pull's last half by its median, which
is stricter with claims just past the best. The bound is `(34 + 1 + bucket) / 34`, and no estimator can beat it: a relay can spread its bucket evenly over any known
length. Reading the last half only stops the relay that claims its peak. Tests' short epochs have pulls of a twelfth of an epoch, and a steeper curve.

## Who is believed

The rate is the median of the last five pulls, and pulls are ordered until the newest three agree. With a tenth colluding, two of a newcomer's three pulls
are false 1 time in 36, which lasts an epoch. A false rate stays only after three in a row: 1 in 1,000, until the next routine pull. We considered stopping at two
pulls that agree, for two thirds of the cost; a cheat would then find a false pair in 100 new keys.

## What it read at first

Unmodified relays on links shaped by hand; the median score over what a plain TCP transfer sustains. The ten-minute run is of the first version (bf6e7ed), which added nothing
for a busy relay's users.

| Epochs | Plain | Bucket of 3 s | Of 10 s | Four identities, one address | Four adjacent | Four neighbours with their own links | Lumps | Held segments |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Before, 90 s | 0.98 | 4.17 | 7.32 | 1.06 | 3.86 | 0.98 | 2.87 | 1.39 |
| 90 s | 0.97-1.04 | 1.04 | 1.06 | 1.02 | 1.02 | 1.03 | 0.80 | 0.67 |
| 600 s | 0.99-1.00 | 0.99 | 1.00 | 0.98 | 0.97 | 0.99 | 0.93 | 0.75 |

Fifteen other links without forwarders, of 1 to 150 Mbps, with buckets of 1 to 15 s and up to eight identities in a /24, read 1.00 to 1.04.

| World, live on 3 to 7 hosts | 5th percentile | Median | Pay | Link-seconds an epoch | |
| --- | ---: | ---: | ---: | ---: | --- |
| 80 busy relays, near probers | 0.86 | 0.92 | 0.998 | 2.5 | Users' goodput 1.00 of that with no probes |
| 100 relays, far and slow probers | 0.82 | 0.92 | 0.996 | 5.6 | Before: 0.71, 0.85 and 8.8. The first version: 0.61, 0.86 and 7.9 |
| 160 relays, a tenth cheating | 0.90 | 0.94 | 0.999 | 2.5 | `drop_and_pad` 1.09, `favor_probes` 3.2, the rest at most 0.97 |

Those epochs are of 60 to 100 s. In ten-minute ones routine pulls take 1.4 link-seconds, about one more than here, and Driftway's newcomers 0.85: about 4.2 in all with near
probers, and 7 with far and slow ones. That is arithmetic, not a run, and the second is over the budget of 6. `stampede` missed all three of its targets for scores and pay
([the runs](overload.md#with-the-link-estimator)).

At 40,000 relays and 400 probers the timetable books 33% of a gigabit prober's link over an epoch, and 43% to over 60% of one of 300 Mbps, which leaves out up to 4% of its relays.
Bookings allow for slow start, so the bytes are a fifth to a half of that. A prober's peak is its whole link, and the timetable never books more.

## What it reads now

Since then a probe that reads low [claims priority and credit](score-attacks.md#staged-bursts-a-displaced-probe-proves-itself), the relay has [a new link estimator](crowded-links.md),
and two more faults were found in recorded traces:

- **A link that had slowed read high.** A probe of 120 kB is eight TLS records, and two that came together passed for a fast stretch. `score_follows_drop_epochs` was 2.6 in `crooked-links`.
  Small fetches that do not confirm the rate are now read by their last half, and it is 1.6.
- **A link that had recovered read low.** A distant prober's probe is sized for the expected rate, and ends when slow start has reached about 1.15 times that. So a relay that a bad spell had left at 2 Mbps
  stayed there on a link of 10, with its pay held. Receipts for a quarter more than the sustained rate now order pulls. A relay with few users still waits for its routine pull.

| Epochs | Plain | Bucket of 3 s | Of 10 s | Four identities, one address | Four adjacent | Four neighbours with their own links | Lumps | Held segments |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 90 s | 0.98-1.02 | 0.95 | 1.02 | 1.00 | 0.99 | 1.02 | 0.73 | 0.67 |
| 90 s, again | 0.99-1.03 | 1.02 | 1.03 | 0.93 | 0.98 | 1.02 | 0.70 | 0.69 |
| 600 s | 0.98-1.02 | 1.02 | 1.02 | 1.01 | 0.99 | 1.02 | 0.90 | 0.70 |
| 90 s, each relay with a user who downloads all it can | 0.95-0.96 | 0.96 | 0.95 | 0.72 | 0.86 | 1.00 | 0.88 | 0.77 |

Links of 2 to 130 Mbps, buckets of 1 to 15 s, six identities spread over a /24 and three neighbours in one read 0.95 to 1.03. Busy identities on one link read low, under the 0.8 that we
ask of an untampered link. We have not traced it; each one's scheduler keeps a share for its users and knows nothing of the others. The busy relay behind a 10 s bucket had one epoch of 0.53.

| World, live at full size | 5th percentile | Median | Pay, and its worst hundredth | Link-seconds an epoch | |
| --- | ---: | ---: | --- | ---: | --- |
| `busy-honest` | 0.895 | 0.926 | 0.996, 0.984 | 2.5 | Users' goodput 1.004 of that with no probes |
| `far-and-slow` | 0.881 | 0.920 | 1.000, 0.998 | 4.6 | Again: 0.853, 0.911 and 4.2. A third run, on too few processors, was void |
| `cheaters` | 0.902 | 0.932 | 0.999, 0.998 | 2.4 | `favor_probes` 3.2, `drop_and_pad` 1.21, the rest at most 0.97 |
| `stampede` | 0.713 | 0.840 | 0.999, 0.989 | | The worst relay, of 5 Mbps, scored 0.48 |

**The budget in ten-minute epochs** is still arithmetic. With far and slow probers, short probes take 3.6 link-seconds, routine pulls 1.4, the pulls that follow the 1 in 27 that disagree 0.25, and Driftway's newcomers, at 3.7 pulls
each, 1.05. That is 6.3, which misses the budget of 6. With near probers it is about 4.3. A tenth of the probers lying in every pull add 0.7. A routine pull in 36 epochs would make it 5.8, but
then a false score lasts half as long again, so we left it.

**Stalls.** In that `busy-honest`, by `scripts/probe-stalls`:

| A wait for | During a probe: over 1 s, a minute | The longest | Otherwise | The longest |
| --- | ---: | ---: | ---: | ---: |
| More of a download | 0.04 (9 of 1.4 million waits) | 1.5 s | 0.14 | 3.5 s |
| A first byte | 1.3 | 2.7 s | 3.0 | 7.6 s |

So stalls are no commoner during probes than outside them, but "never over a second" is missed, after three schedulers. Round trips here reach 0.4 s with 1% loss, where one lost packet can take a second.

**Epochs of 20 s** now have the pause too. `overload` pays 0.96 in both of two runs, where it paid 0.56 to 0.84, and `crush` 0.94 and 0.90. Their scores are still poor (`crush`: a median of 0.83 and 0.48). An epoch with ordered pulls
leaves 3.4 s for all nine short probes, and on an overloaded link they overlap. No target judges them, and we left it.

## What went wrong on the way

- **The old scheduler ended a burst after 3 s of the link.** Busy relays' pulls read low, their pay went over the cap, they slowed down, and the median score fell to 0.02 in
  four epochs. A pull needs the link for its whole length. We first asked for first come, first served, and then for priority by idle time; both failed in overload. What tells
  a probe from a crowd is a pause on an open stream.
- **Pulls of an eighth of an epoch did not fit.** With 100 newcomers and slow probers, 48 were scored in the first epoch, and pulls were still being made in the fourth.
  A twelfth, in aligned slots, scores 81 in the first and 98 in the second.
- **A short probe's stretches were too wide.** On recorded traces from 110 to 240 ms away, 59% of first tries confirmed the rate. Slow start fills the link after 1.5 round trips' worth
  of bytes, and its losses begin less than one later. Stretches of 15% of the fetch confirm 78%, with a fetch a sixth shorter.
- **Far probers read shallow queues low, and we guessed wrong twice.** Two connections gave nothing (median pull 0.87 against 0.88), and nor did a credit window six times as large,
  on an overloaded machine. `ss -ti` showed the cause: BBR leaves startup only after three rounds in which it always had data, and the credit window kept denying it those. So it sent
  at 2.9 times the link for the whole pull, and resent a third of its bytes. After heavy loss the relay now caps the socket's pacing at 1.25 times BBR's own estimate. The worst
  of 20 first scores went from 0.70 to 0.87, and no pull had to be repeated. Users on such paths have the same fix.
- **A median of the last half's slots read lumpy pulls low** (lower quartile 0.70 of the relay's best, against 0.79 for the plain mean). The second best of five gives 0.78.
- **Short probes read a slowed link high.** A relay throttled to 3 Mbps kept 1.4 times that for four epochs, since a few TLS records are then a whole stretch. So a fall of a quarter
  now orders pulls.
- **The budget of pulls was each relay's, but a pull takes a whole prefix.** An attacker who had not written this found that one identity in a victim's /24, by dropping its own pulls,
  cost the victim 102 link-seconds in every epoch, left it unable to recover from one bad epoch for 70, and let a cheat draw again for colluders until it scored 1.6. The budget is
  now the prefix's. A slow neighbour could also end a busy relay's burst just before the pull, and dead bonds could make a prober doubt and drop its own zeros.
- **Probes of two sizes were compared.** On a slow link a narrow stretch is a few packets, and read up to 2.3 times too high. That passed for a rise, whose larger probes read
  right, and so on in every second epoch. Narrow stretches now only confirm the expected rate.
- **In overload a probe's slow start met a full queue**, ended early, and read a tenth of the link. Holding users to their reserved share for a burst's first 2 s took
  `stampede`'s 5th percentile from 0.08 to 0.64. Pulls made in the worst of it then kept two relays low after the crowd had gone, with their budgets spent. So an erratic fall orders
  no pulls, and more of the budget is kept for rises.
- **Allowing 1.5 s for every short probe** would have had 300 Mbps probers leave out up to a quarter of their relays at 40,000. A prober that is over half full allows 0.85 s.

## What is left

- A relay with a fast link on call scores up to 2.2 times its mean link, or 6.4 times if it can keep moving to fresh prefixes ([the figures](score-attacks.md#a-fast-link-on-call-scrutiny)).
- A score needs a majority of probers that can each take it in. Adding up different probers' simultaneous figures would let a vote exceed what its signer measured.
- `probe_detection_auc` is still 1.000, and a probe that reads low now says what it is.

