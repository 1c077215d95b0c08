# A second attack on teams, and the last measurements

Somebody who had not written [the team rules](lying-partners.md) attacked them. With a tenth of the stake lying, the limits are 1.05 of a cheat's link by false counts, 1.25 by tip-offs, and 5% off an honest relay.
**Three holes are mended. The limits are still missed by a cheat that keeps moving to new IP prefixes, and by a partner that pays its victim.**

## Partners that smear

The network had 6 relays of 10 Mbps and 30 probers of 4.5, so every probe took a team of 3. Three probers lied, only as partners. [A patch](lying-partners.patch) to the prober acts the lies out.

| Lie | Why it worked | Mend |
| --- | --- | --- |
| **Answer first.** It reports an empty fetch at once, and then fetches its share. | The lead counted its receipts when the answer came, and went on signing. Nobody took the share over, since it was being paid for. | The lead signs no more once a fetch is reported. |
| **Two connections.** It has the lead's channel attached to two, shows the lead's claim on both, and pays for them itself. | The relay counted claims, and not channels. | A claim is good for one connection. |

These five ran side by side, and none was void. Figures are over the link, in a launch's first 3 epochs, with pulls of 5 s. Two earlier sets were starved of processors for some epochs. In the later epochs of one, the rows' mean scores were 0.88, 0.88, 0.82, 0.85 and 0.84.

| Lie | Mean score | Pulls with a liar in the team | Short probes with one: median, and how many failed |
| --- | ---: | --- | --- |
| None | 0.89 | | |
| Answer first | 0.91 | 0.49 to 0.53, in all 5 | |
| The same, mended | 0.91 | 0.43 and 0.84 | |
| Two connections | 0.82 | 0.38 to 0.46, in all 4 | 0.54; 4 of 25 |
| The same, mended | **0.80** | 0.39 to 0.51 in 9, and 0.71 | 0.50; 7 of 35 |

**Neither mend showed a gain in scores here,** though each has a test that fails without it. A credit window of 1 s is most of a partner's share of so short a pull, so the first should matter only with real pulls. For the second, one paid connection did as much harm as two: **10% of the score.**

In [the model](teams_model.py), with the rates of `fast-relays` and three seeds, a partner that takes its share of a pull uncounted raises a ring's smear from 4.3 to 5.1% to **6.7 to 6.8%**. At Driftway's rates it changes nothing.

**A partner can still do that with its own money,** which goes to the victim: a third of its link for each pull. The relay cannot tell that channel from the lead's second one.
A claim that named all of a partner's channels would end it, but relays of version 3 would not honour one. The ring could then still tip off a member of the committee, whose own claim spoils the pull at three times that price.

## Cheats in a new prefix

Six cheats of 6 Mbps had twice that on call, and a token bucket of 1.5 s to pass short probes. There were 30 probers of 4 Mbps, of which 3 lied as leads and as partners. Each row is one run before the mend, and neither was void.

| Attack | Epochs | The group's worst epoch | Mean | The luckiest cheat |
| --- | ---: | ---: | ---: | --- |
| False counts | 10 | 1.035 | 1.05 | 1.91 in the last epoch, which is not judged |
| Those and tip-offs | 20 | 1.205 | 1.15 | **1.91 for 17 epochs,** to the end |

The second run's first epochs were starved of processors. Its luckiest cheat had a liar in all three teams of one round, which happens 1 time in 50. Scrutiny should then have brought a routine pull within a few epochs.
But it compared scores only with a prefix's last routine pull, and a new prefix has had none. The model had missed that, since its cheats stayed for a week.

The table is the model's best cheat with a token bucket, by false counts and by tip-offs, over its link. It has the rates of `fast-relays`, seed 1, and `LIFE_EPOCHS` as in each column. The first 3 epochs of each life are left out, which flatters the first column.

| Scrutiny compares with | A new prefix every 24 epochs | Every 144 | Every week |
| --- | --- | --- | --- |
| The last routine pull, with no teams (version 3) | 1.02, 1.02 | 0.99, 0.99 | 1.00, 0.97 |
| The same, with teams | 1.19, 2.07 | 1.08, 1.29 | 1.07, 1.08 |
| That, or else the first sustained rate | 1.11, 1.56 | 1.05, 1.14 | 1.05, 1.09 |
| **The least sustained since that pull, or since the first score** | **1.10, 1.60** | 1.04, 1.18 | 1.01, 1.05 |

We chose the last, since a cheat can discard prefixes until its first rate is a false one. It has not run on real links.

- **It costs** an honest relay about 2 more pulls after a rise of over 1/4. In the ledger's week of attacks, honest relays' pulls went from 2.38 to 2.48 s an epoch. The model's smear went from 4.3 to 5.1% to 4.4 to 5.3%.
- In that week, the best link on call that keeps its prefix went from 2.39 to 2.20 times its mean link. The best that also keeps its key went from 2.09 to 2.20. That is one draw of each.
- **The first column still misses both limits.** Two of a newcomer's three pulls are false 18% of the time. With a fast link on call, a cheat in new prefixes [needs no tip-off](score-attacks.md), and scores 6.4.

### Wrong guesses

- We expected a partner to fail short probes by saying that all its bytes came at once, so that it does not seem to lag. Those 25 probes read a median of 1.00 of the link, and none failed.
- A claim can also be shown twice to get into a full relay. That needs the lead's signature each time, so a partner can use at most 2 of its 4 places.

## The finished design

Each row is one run, with the programs of d3e4aa82, with `--form live --no-control --one-quiet-epoch`, on cores that other tests shared. Four more runs of these were starved, and were stopped with no report.

| Run | Void | Result |
| --- | --- | --- |
| `cheaters`, with 40 relays of 5 to 12 Mbps, 16 of them cheats, and 20 probers | No | `favor_probes` **3.06**, `drop_and_pad` 1.23, and the rest 0.86 to 0.97 |
| `crooked-links` | No, but honest relays' median was only 0.84 | The bucket 1.33, holding back 0.75, a shared link 0.93 |
| The same for 6 epochs, on quieter cores | No | The bucket **1.52**, holding back 0.81, a shared link 0.84. Honest relays 0.83 at the 5th percentile, and 0.92 at the median. |
| `far-and-slow --scale 0.16`, with 9 probers, 4 epochs of 80 s and 2 of warm-up | No | 5th percentile **0.755**, median 0.907, and **10.6** link-seconds so soon after the launch |
| `fast-relays` | Yes: behind 5.2% of the time | 5th percentile 0.901, median 0.937, top 0.962, and 5.9 link-seconds |
| `honest-tail`, with pulls of 34 s, in its launch's epoch of 272 s | Yes: behind 30% | Second worst relay **0.61**, median **0.88** |
| The outside check of shaped links, twice | Its launch was short of processors both times | It **failed** both: one plain link read 0.89, and then another just under 0.90, against a floor of 0.9. No cheat that it judges was over 1.02. |

- **`drop_and_pad` gains more than under version 3,** where it read 1.10 to 1.22. That is the price of forgiving 4 failed probes. Version 3's charge gives 1.18 on the same reports. Its bound is 1.25.
- **The bucket's 1.52 is over [the 1.44 and 1.48](crooked-links.md) of earlier rules,** and under the 1.61 that such a pull allows. We did not run version 3 beside it. [A smaller run](reading-a-link.md#cheats) had read 1.59 before this version's readings, and 1.56 after.
- Both plain links kept a low figure from their first pulls. A gap of under 9/8 orders no more, so it lasts until routine pulls outvote it.

## Probers that stopped after a pause

[`probers 1`](bugs/verdicts.md) did not show again. All five probers were paused for 15 s near an epoch's end 45 times, 7 of them in epochs of 60 s and the rest in epochs of 20 s. All five reported in the next whole epoch each time.
Reading the prober's loop, its clock and its connections found no state that all five could have stuck in.

## A false alarm

Five networks with one validator halted for good at the end of a term. Each folder held a vote file for just that term, which the validator of a stopped run had written after we emptied the folder. Give each run a new one.
