# Scores in a crowd

## A score that stays low

A relay that is overloaded for its pulls carries more than it scores, so the ledger ordered 3 more in every epoch. Those met the same crowd. After 5 epochs the prefix's budget was spent, and when the crowd left there was nothing to measure with.

[An earlier try](bugs/bug-relays-lead-1-score-stays-low.md) ordered one pull at a time, which only moved the limit. A budget that traffic refills would let a cheat, which signs its own, draw again for friends as often as it liked. Version 4 keeps the budget as it is, and spends it differently:

1. **Retries back off.** After two rounds, a round with no new reason is one pull, after 1, 2, 4 and then 12 epochs. Two pulls are kept back.
2. **A pull that shows a rise releases those two,** which outvote the spell's pulls in the next epoch.
3. **Traffic is remembered until the next pull,** so one retry always falls after the crowd has left.

The table has the epochs until a newcomer's score is whole again, after spells of 4, 6, 12, 24 and 50 epochs. It is the real scorer with made-up readings and no routine pulls, in `a_relay_that_was_overloaded_for_its_first_pulls_stays_low_no_longer_than_the_spell_lasted`.

| Change | Pulls are empty | Pulls read 0.4, short probes 1 | Both read 0.4 |
| --- | --- | --- | --- |
| None | 1, 32, 26, 26, 36 | 1, 104, 98, 98, 108 | 1, 32, 26, 26, 36 |
| 1 alone | 4, 8, 14, 26, 36 | 22, 98, 97, 93, 98 | 2, 2, 2, 2, 12 |
| 2 alone | 1, 32, 26, 26, 36 | 1, 97, 91, 88, 98 | 1, 32, 26, 26, 36 |
| 3 alone | 1, 32, 26, 26, 36 | 1, 104, 98, 98, 108 | 1, 32, 26, 26, 36 |
| 1 and 3 | 4, 8, 14, 26, 36 | 22, 44, 62, 74, 84 | 2, 2, 2, 2, 12 |
| **All** | **2, 3, 3, 3, 13** | **2, 3, 3, 3, 13** | **2, 2, 2, 2, 12** |

A spell of 2 to 4 epochs now costs one epoch more. The waits also depend on where in the backoff a spell ends, and can reach 14.
Our first form of 2 took any pull over 9/8 of the sustained rate for a rise. Erratic pulls then spent the reserve, and the wait was 26 epochs. The pull must also reach 4/5 of the short probes.

**A smaller loss lasted longer.** In a live run with 43 users on each link of 6.4 Mbps, first pulls read 0.78 to 0.82. The crowd left and short probes read 0.94, but a doubt took a gap of 5/4. The scores would have waited for 3 routine pulls, 72 epochs on average. A gap of 9/8 is now enough. A relay whose pulls really read that much lower pays 2 more, once.

## The stampede

We expected spoiled first pulls to explain its 5th percentile of 0.61. **They do not.** One run at `--scale 0.36 --epochs 7`, which was not void, gave 0.636. Every relay had a good score before the crowd. In the crowd, nearly every low score was that epoch's short probes, which promise 4 makes a ceiling.
On the links of 6 Mbps even pulls with priority read only 0.55 to 0.75.

So we captured what a relay offers its link during a pull, with 43 users on 6.4 Mbps and a queue of 40 ms. The parts add up to over 100%, since the modem drops some.

| Bytes | Of the link |
| --- | ---: |
| The pull, and its repeats | 76% and 2% |
| Users' downloads | 8% |
| The first 40 kB of new connections | 6% |
| Uploads and requests to sites | 6% |
| Repeats to users | 2% |
| Acknowledgements, and validators | 3% |

The reserve is only 5%. But a new channel took the link whenever the probe's socket was full, and so left a short probe no room to grow. Now new channels wait for their turns during a claim's first 2 s.

The table has the scores of 3 such relays in one overloaded epoch. These runs were void for CPU, though never behind, and each row is one run.

| Change | Scores | Users' stalls, 99th percentile |
| --- | --- | ---: |
| None | 0.69, 0.73, 0.68 | 5.1 s |
| None, again | 0.77, 0.74, 0.66 | 4.5 s |
| **New channels wait** | 0.77, 0.79, 0.77 | 5.2 s |
| A third try whenever a probe reads over half (not kept) | 0.72, 0.72, 0.67 | 5.5 s |
| Both | 0.74, 0.80, 0.78 | 5.3 s |

**The target of 0.8 is missed.** The same stampede, once, with new channels waiting and with retries, gave a 5th percentile of **0.660**, and the same median of 0.82. A newcomer's first byte took 9.0 s at the 95th percentile, against 8.3. One run of each cannot tell either difference from noise.

The worst relays are popular ones of 6 Mbps, whose probes read 0.55 to 0.75. For 0.8 a probe needs 84% of the wire, so all else must fit in 16%. The leads are in the relay and not in the score: hold uploads and repeats to the reserve, put off handshakes during a claim, and turn a crowd away sooner.
Epochs of 80 s also make it worse. Five short probes met within 2 s at one relay, and read 0.1 to 0.7.

## A launch

The median of 0.33 after four epochs was measured before [first scores](first-scores.md) came from one pull. No live launch had been run since. We changed nothing for it.

`scenarios/launch.toml` has 100 relays to a prober, as `forty-thousand.toml` does, and no liars. We ran it once at a fifth of its size, with 100 relays and 5 probers of 30 Mbps, which is the same link for each relay. It was void for CPU, though never behind. One pull of every relay takes those probers' links for 203 s.

| After probing for | Scored | Over 0.8 of their links | Median, with no score as 0 |
| --- | ---: | ---: | ---: |
| 200 s | 52 | 52 | 0.905 |
| 400 s | 80 | 79 | **0.934** |

The 20 that still waited all have over 10 Mbps, since the slowest go first. The scenario has not been run whole.
