# Probers that are slower than their relays

Teams of up to 3 are built, in `crates/prober/src/team`. The first half of this page is [the model](teams_model.py) that chose them. [The second](#what-was-built) has what was built, and the runs.

## The problem

Each prober measures alone, so no relay scores above the median prober's link. In a live run of `fast-relays.toml`, four probers in five had 20 Mbps. Relays of 32 and 48 Mbps scored 19, and the 5th percentile was 0.40 of the link.

With a tenth of the stake lying, a remedy must keep to three limits:

- False counts lift a cheat to at most 1.05 times its link.
- They take at most 5% from an honest relay.
- Tip-offs lift a cheat to at most 1.25.

## The options

- **Pass over more of the slow stake** in the draw. Today it is at most 1/3.
- **Teams.** A prober that is too slow *leads* drawn *partners*, who fetch at its moment. It adds up their counts, and makes one report. The majority of nine reports still decides. Unless a row says so, nobody is passed over.
- **A spare** is one more partner than the rate needs, so that a bad one costs nothing.
- **Two shifts** cut a pull in two, with different partners. The lower half counts.

## The model

It takes one relay through version 3's rule: five pulls, ordered pulls and their budget, scrutiny, nine short probes, and failures. A fast prober reads 0.92 of an honest link, and 0.955 of a cheat's. Liars declare huge links.
For today's rule it gives the live run's 0.40.

| Column | Is |
| --- | --- |
| 5th percentile, of all capacity | Honest scores over links, with no liars |
| Link-seconds, connections | What probes cost a relay in an epoch |
| Smeared | What liars take from an honest relay's mean score, for the worst of four links. Leads report 0, and partners take bytes without signing. |
| False counts | A cheat's mean score over its link, for the best of four links and three claims. Leads report the claim, and partners sign for bytes that they never took. |
| Tip-offs | The same, if a partner's word at once gives the cheat a link as fast as its claim |
| With a bucket | The same, if a token bucket passes every short probe, so that only pulls protect the score |

Until it is lifted, a cheat signs receipts to itself, so that pulls are ordered as often as the budget allows.
In the first and the third table, many relays are faster than most probers. The third has Driftway's relays, and probers with lognormal links whose median is 100 Mbps.

| fast-relays | 5th percentile | Of all capacity | Link-seconds | Connections | Smeared | False counts | with a bucket | Tip-offs | with a bucket |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Today: pass over 1/3 | 0.40 | 0.61 | 5.1 | 9.0 | 5.3% | 0.96 | 1.00 | 0.96 | 0.97 |
| Pass over 1/2 | 0.40 | 0.61 | 5.0 | 9.0 | 6.9% | 0.96 | 1.12 | 0.96 | 1.10 |
| Pass over 2/3 | 0.88 | 0.90 | 5.4 | 9.0 | 49.0% | 1.08 | 1.41 | 1.05 | 1.40 |
| Pass over all the slow | 0.90 | 0.91 | 5.3 | 9.0 | 44.1% | 4.09 | 5.48 | 4.16 | 4.94 |
| Teams of 3, and pass over 1/3 | 0.90 | 0.91 | 5.4 | 12.8 | 9.8% | 0.97 | 1.06 | 0.97 | 1.15 |
| **Teams of 3** | 0.90 | 0.91 | 5.4 | 13.3 | 4.7% | 0.96 | 1.03 | 0.97 | 1.10 |
| Teams of 4 | 0.90 | 0.91 | 5.4 | 13.3 | 4.7% | 0.98 | 1.01 | 0.99 | 1.28 |
| Teams of 4, a spare | 0.90 | 0.91 | 5.5 | 16.2 | 4.7% | 1.00 | 1.07 | 1.03 | 1.47 |
| Teams of 4, two shifts | 0.89 | 0.91 | 5.4 | 13.3 | 4.2% | 0.96 | 0.98 | 0.98 | 1.20 |
| Teams of 6 | 0.90 | 0.91 | 5.4 | 13.3 | 4.7% | 0.97 | 1.07 | 1.02 | 1.57 |
| Teams of 16 | 0.90 | 0.91 | 5.4 | 13.3 | 4.7% | 0.97 | 1.10 | 2.09 | 5.15 |

| Driftway | 5th percentile | Of all capacity | Link-seconds | Connections | Smeared | False counts | with a bucket | Tip-offs | with a bucket |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Today: pass over 1/3 | 0.90 | 0.91 | 5.7 | 9.0 | 14.1% | 0.98 | 1.02 | 0.97 | 1.00 |
| Pass over 1/2 | 0.90 | 0.91 | 5.7 | 9.0 | 13.4% | 1.05 | 1.03 | 1.00 | 1.03 |
| Pass over 2/3 | 0.90 | 0.91 | 5.7 | 9.0 | 13.4% | 1.44 | 1.34 | 1.32 | 1.35 |
| Pass over all the slow | 0.90 | 0.91 | 5.7 | 9.0 | 13.4% | 4.43 | 3.90 | 4.36 | 5.32 |
| Teams of 3, and pass over 1/3 | 0.90 | 0.91 | 5.5 | 9.1 | 10.0% | 0.97 | 1.10 | 0.99 | 1.31 |
| **Teams of 3** | 0.90 | 0.91 | 5.6 | 9.3 | 4.5% | 0.96 | 1.02 | 0.96 | 1.08 |
| Teams of 4 | 0.90 | 0.91 | 5.6 | 9.3 | 4.4% | 0.97 | 1.02 | 0.98 | 1.16 |
| Teams of 4, a spare | 0.90 | 0.91 | 5.6 | 9.5 | 4.4% | 0.99 | 1.07 | 1.00 | 1.34 |
| Teams of 4, two shifts | 0.90 | 0.91 | 5.7 | 9.3 | 4.6% | 0.96 | 0.99 | 0.97 | 1.20 |
| Teams of 6 | 0.90 | 0.91 | 5.6 | 9.3 | 4.4% | 0.98 | 1.08 | 1.03 | 1.42 |
| Teams of 16 | 0.90 | 0.91 | 5.6 | 9.3 | 4.4% | 0.98 | 1.09 | 1.84 | 4.36 |

| Driftway, slow probers | 5th percentile | Of all capacity | Link-seconds | Connections | Smeared | False counts | with a bucket | Tip-offs | with a bucket |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Today: pass over 1/3 | 0.46 | 0.71 | 5.5 | 9.0 | 19.2% | 0.96 | 1.01 | 0.96 | 1.04 |
| Pass over 1/2 | 0.57 | 0.76 | 5.6 | 9.0 | 24.6% | 0.96 | 1.09 | 0.96 | 1.07 |
| Pass over 2/3 | 0.73 | 0.81 | 5.9 | 9.0 | 39.3% | 1.14 | 1.33 | 1.20 | 1.33 |
| Pass over all the slow | 0.89 | 0.90 | 6.1 | 9.0 | 61.8% | 4.23 | 5.49 | 4.69 | 6.14 |
| Teams of 3, and pass over 1/3 | 0.89 | 0.87 | 6.1 | 12.9 | 11.8% | 0.97 | 1.06 | 0.98 | 1.20 |
| **Teams of 3** | 0.82 | 0.83 | 5.9 | 16.9 | 18.6% | 0.96 | 1.03 | 0.96 | 1.10 |
| Teams of 4 | 0.88 | 0.86 | 6.1 | 18.1 | 11.9% | 0.96 | 1.02 | 0.97 | 1.09 |
| Teams of 4, a spare | 0.87 | 0.86 | 6.3 | 22.4 | 12.0% | 0.97 | 1.06 | 0.98 | 1.19 |
| Teams of 4, two shifts | 0.87 | 0.85 | 6.0 | 18.1 | 15.2% | 0.96 | 1.00 | 0.96 | 1.10 |
| Teams of 6 | 0.89 | 0.89 | 6.1 | 19.1 | 7.5% | 0.97 | 1.08 | 1.00 | 1.26 |
| Teams of 16 | 0.89 | 0.90 | 5.8 | 19.5 | 6.3% | 1.01 | 1.10 | 2.04 | 4.45 |

Those are seed 1. Without teams, false counts and tip-offs are the same attack, so their difference shows the noise: about 0.03 near 1. With seeds 2 and 3, teams of 3 had these worst figures:

| World | Smeared | False counts, with a bucket | Tip-offs, with a bucket |
| --- | ---: | ---: | ---: |
| fast-relays | 4.8% | 1.02 | 1.14 |
| Driftway | 4.6% | 1.01 | 1.09 |
| Driftway, slow probers | 20.9% | 1.02 | 1.08 |

## What it shows

- **Passing over more fails.** It helps only from 2/3 on, where the ring has 30% of the places. Smears then take half of a score, and a cheat gets 1.4.
- **Large teams fail on tip-offs.** A team of `k` holds a liar with probability `1 − 0.9^k`: 27% for 3, and 47% for 6. A false score also brings larger teams, which keep it false. So the size needs a fixed limit.
- **Teams should replace passing over.** With both, the ring has 15% of the leads, and smears take 10%. With teams alone it has 10%, and they take under 5%.
- **Teams cost few bytes:** 5.4 link-seconds against 5.1, and only because scores are higher.
- **At Driftway's own proportions, honest scores need no teams.** Half of its probers have 1 Gbps. Teams help there against smears: 4.5% against 14%.
- **No option meets the 5% with slow probers.** A relay near the limit of most teams loses its majority to a few liars. Teams of 3 lose 19% there, as today's rule does, from a higher score.

## The recommendation: teams of at most 3, and nobody passed over

It meets all three limits in the first two worlds, and takes `fast-relays` from 0.40 to 0.90. A score can then reach about three times the median prober's link.
If that is too little, teams of 4 in two shifts also meet the limits, but tip-offs reach 1.20.

```text
weight[i] = min(partner i's declared link, the lead's link)
size      = the lead's link + the weights;  partners are added until 0.955 × size ≥ min(9/8 × expected, 0.955 × claim)
figure    = the highest R ≤ 0.955 × size with  R ≤ the lead's count + Σ min(count[i], R × weight[i] / size)
```

So a lying partner in a team of 3 gains its friend a factor of 3/2, in that one report.

## What the model leaves out

- TCP. It assumes that three flows add up, even in a short probe of 0.2 to 0.8 s from three continents. [The whole committee at once](probing.md) read only 0.54, though that was among users and with a trim of 2/9.
- Prefixes with several relays, uneven stakes, pulls that stand alone, and pulls ordered for a fall.
- The ring's places fall independently. Pivotal sampling spreads them more evenly, so the smears are probably too high, today's most of all.
- A cheat that recognises probes, or has a fast link for ordered pulls. It needs no tip-off, and [already scores 2.2](score-attacks.md#a-fast-link-on-call-scrutiny).

## What we guessed wrong about the model

- We expected a spare to protect honest relays. It gains them nothing, probably since a short probe's second try has new partners. It only gives the cheat another chance of a friend.
- We expected to keep passing over 1/3. That alone doubles what smears take.
- Our first cheat waited for routine pulls, and teams of 4 and 6 passed, with tip-offs at 1.02 and 1.18. Once it had pulls ordered for itself, they reached 1.28 and 1.57. A cheat that also takes new keys was not tried.

## What was built

**The ledger needs no partner's count.** A lying lead can already report anything, so checking its sum would protect nothing. Rows, the formula, `verify` and promise 4 stay as they are: a lead's team is its measuring.

### Who pays for a partner's bytes

All three are reasoning. Only the last was built.

| Option | What is wrong with it |
| --- | --- |
| The partner, with a refund from the ledger | It needs its own allowance, or it could spend the lead's. Only the lead knows of a routine pull, so either every partner may always take a pull for nothing (about 30 link-seconds an epoch for a ring), or a false lead can make it pay a friend. It also needs a new claim of priority, which old relays refuse. |
| The lead, which hands over the channel's key, as it does to its own hosts | The partner can sign the whole 64 MiB away to a friend: about 1.1 GB an epoch from each lead, which earns 1.5. A deposit that just fits would name the probe. And a partner could take its share and count none. |
| **The lead, which keeps the key and signs as the partner counts** | Receipts take one more round trip. A probe's credit window of 1 s covers that. |

The third makes the receipt the count. A partner gets no more than a credit window that it has not admitted, whatever origin it uses, and the lead counts what it signed for.
To a relay of version 3 and to the ledger, the team is one prober with three machines. So there is no new transaction, and no new state.

### Passing over nobody, with old probers

Probers of version 3 replay the draw, and go on working under version 4.

| Option | What is wrong with it |
| --- | --- |
| A new draw | They would probe the wrong relays |
| The same huge link for all, in the roster | They plan by that link, and would overbook |
| **A ballast entry with no link and a third of the stake** | Each reader of the roster must know that it is no prober. The census and the checker do. |

A real prober that declared no link would tie with the ballast, and could push it into the draw, where it would hold a third of the places. So the roster gives each at least 1 bit a second.

### The figure

The model's cap is applied to curves, by reading the team without each set of partners (`tally.rs`). A partner may count 9/8 of its share, since TCP's shares are uneven.

The first model was too kind to one smear. If one partner of two fetches nothing, the other is still capped by its share, so the figure is 0.53 of the link and not 0.67. The lead cannot tell that from a cheat that starves the honest partner beside its friend.
Such a pull is *short-handed*. If none were reported, a cheat could hide a fall for good by starving a partner. So the lead reports one in 3, at random.

The model, with the built rules. There is no second try with new partners. Seed 1; a difference of 0.03 or of half a point is noise.

| fast-relays | 5th percentile | Smeared | by partners alone | False counts | with a bucket | Tip-offs | with a bucket |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Version 3 | 0.40 | 5.3% | | 0.96 | 1.00 | 0.96 | 0.97 |
| **Built** | 0.90 | 6.6% | 0.5% | 0.96 | 1.02 | 0.96 | 1.11 |
| Every short-handed pull reported | 0.90 | 8.1% | 1.2% | 0.96 | 1.02 | 0.96 | 1.10 |
| None reported | 0.90 | 6.0% | 0.5% | 0.96 | 1.02 | 0.96 | 1.10 |
| Built, if only 6 honest partners in 10 have room | 0.90 | 11.7% | 2.6% | 0.97 | 1.06 | 0.99 | 1.26 |

| Built, in other worlds | 5th percentile | Smeared | by partners alone | False counts | with a bucket | Tip-offs | with a bucket |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Driftway | 0.90 | 5.7% | 0.1% | 0.96 | 1.03 | 0.96 | 1.09 |
| The same, 6 in 10 with room | 0.90 | 7.8% | 0.2% | 0.96 | 1.05 | 0.97 | 1.17 |
| Driftway, slow probers | 0.75 | 31.0% | 15.7% | 0.96 | 1.03 | 0.96 | 1.08 |

- Partners' false counts alone take under 5%, except from relays near the teams' limit. With leads that call probes failed as well, the ring takes 6 to 7%. Version 3 lost 5% and 14% in those two worlds.
- **Busy partners are the weak point.** A liar always has room, so replacing those that decline raises its share of the seats. At 6 in 10, a cheat that also has a token bucket is just over both limits.

### On real links

One live run each, on 4 cores of a machine that was compiling on all the others. So the lab marks all but the fifth row as void, and `fast-relays` itself could not be run with teams:
version 3's program read a median of 0.90 there at first, and 0.45 an hour later. The other rows have half its rates, with probers of 10 and 40 Mbps, and the lab was behind for under 0.5% of their time.
But for one, their programs lack two later changes: the equal figures of a team that is too small, and a better estimate of a partner's latency.

| Run | Relays, probers | 5th percentile | Median | Highest | Link-seconds |
| --- | --- | ---: | ---: | ---: | ---: |
| `fast-relays`, with no teams | 24, 36 | 0.40 | 0.90 | 0.95 | 5.5 |
| Relays of 16 and 24 Mbps, nearly all measured by teams; epochs 2 and 3 | 8, 18 | 0.93 | 0.96 | 0.98 | 7.6 |
| `fast-relays` at half its rates; epochs 1 and 2 | 12, 20 | 0.81 | 0.94 | | |
| The same, epochs 3 to 5, when we had put compilers on its cores | 12, 20 | 0.66 | 0.90 | 0.95 | 8.0 |
| The same again, with the finished program and its cores to itself; epochs 3 to 5 | 12, 20 | 0.90 | 0.95 | 0.96 | 4.0 |
| `lying-partners`, cut down; its honest relays | 10, 30 | 0.90 | 0.96 | 0.99 | 8.0 |

- In the third row the lowest relay was held at 0.81 by pulls of probers that were alone. In the fourth, such probers read low too.
- **Teams read 2 to 4 points higher than a prober alone,** and so over the 0.955 that headers leave. We suppose that the sum of skewed curves is a little steeper than the link. Cheats get the same.
- **Teams cost more bytes than the model said.** Their first try is often repeated. We did not separate that from what the higher scores cost.
- In the second row's first epoch, 3 of the 5 pulls that needed two partners found only one with room.

In `lying-partners`, 3 probers of 30 lied as leads and as partners, for 6 epochs. That is too short to meet the rare majorities on which the model's means depend.

| Cheat | Honest leads' short probes that read over 1.15 of its link | The highest of those | Its score over its link |
| --- | ---: | ---: | ---: |
| It claims the most, and partners count for it | 5 of 94 | 1.71 | 0.995 |
| It has 3 times its link on call, and partners tip it off | 15 of 96 | 3.45 | 0.991 |

Honest relays of 24 Mbps, the ring's victims among them, scored 0.84 to 0.98 in the judged epochs, and 0.95 on average. There was no control run.

### What failed on the way

- **A relay served a team's connections in strict order,** in virtual time with its own limit as the bottleneck. Pulls read 6.1 of 8 Mbps, and 0.1 of 2 when the lead was the one that starved, since partners count only in proportion to it.
  Now a team's pull claims priority at once, and claims of equal rank take turns. A cheat learns nothing new from that: it could always bring a claim by being slow for 0.6 s. The lead also connects last, which is whom an old relay serves first.
- **Voiding a pull when a partner is lost** looked safe, since the relay is not on that path. But it can stall the partner's handshake until the lead gives up. A lost partner is now one that lags.

## A liar can book every partner

Found by an outside test, on shaped links. Invitations cost nothing, a partner booked them as they came, and all 5 candidates accept. So a lying lead books its candidates for every prefix, at evenly spaced moments, and never fetches.
With 1 such prober in 10, of 5 Mbps each, a relay of 12 Mbps scored 0.38 of its link in 5 epochs of 5, against 0.86 in the control. That is what it would score with no teams, and it breaks the limit of 5%.

By reasoning, one short booking every 36 s bars every team's pull. The only partners left are then the ring's, and a lead that is alone drops a full pull, so a cheat with a token bucket can keep an old score.
We had limited only routine pulls, and missed that short seats are enough.

A loan is now checked only against the partner's own plan, and not against other loans, so an invitation reserves nothing.

The same attack then gave 0.93 to 0.96, against 0.83 to 0.96 in the control (one run each). Honest teams can now collide, which is not measured.

**That is half a fix.** The same outside test found these, which [a later entry](lying-partners.md) fixes:

- **A lying lead stalls honest partners for nothing.** A fetch with no channel attached makes a partner hold its link for 11.5 s, where the seat is 1.4. Scores were withheld in 10 of 150 relay-epochs, against 0 of 75, and 60% of reports were `prober_limited`, against 6%. Epochs of 48 s overstate the first. A partner should hold room only while paid bytes arrive, and each lead needs a quota.
- **Victims of `lying-partners.toml` got 0.87 of their calm scores,** where the bound is 0.95. That was one seed at half the rates, and void for CPU, but ring relays on the same links read 0.97. One victim stayed at 0.5 for four epochs, probably since a newcomer's pull is reported even when its team is short.
- By reasoning, a partner that answers just in time can delay its lead by 20 s, and a relay can starve one partner so that most of its bad pulls go unreported.

## At full size

`fast-relays.toml` ran whole at 2105967e, once, on 11 cores and with no control run. It was not void, and met every target: a 5th percentile of **0.903**, from 0.40, a median of 0.938 and a top of 0.980. Probes took 3.5 link-seconds. That is with loans that overlap.

## Leads

- A partner could move its own short probes to make room for a pull, and so nearly always accept. That is the remedy for the weak point.
- Partners are not paid, and nothing punishes one that always declines. The relay's statement on a partner's channel could earn it a share.
- A prober that only directs other hosts is nobody's partner.
- Candidates are drawn without replacement. Beside one prober with half of the stake, a ring's share of the second seat doubles.
- A partner learns the addresses of the relays that it measures, so a censor's prober learns those of fast relays up to 3 times as quickly.
