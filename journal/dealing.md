# Dealing relays by capped score

## The problem

A relay that recognises probes can show any score that its link allows, and ten identities on one link can each show all of it. The
directory dealt relays in proportion to their scores, so a false score bought users. In a model of Driftway, a ring with a tenth of the
identities, ten to a 1 Gbps link, carried 67% of all bytes.

No probe can close that gap, so we removed the prize. Driftway runs at a tenth of its capacity, and nothing that users do tests the rest
of a score. [The protocol](../docs/spec/scores.md#how-relays-are-dealt) has the rule: a prefix weighs `min(score, K)`, where the knee K is
just high enough to keep the network half empty.

**Gain** below is a cheat's share of bytes over its share when it tells the truth. Flat dealing makes that 1.00 by construction, so it is
never given without the cheat's share and what honest relays of each size earn. **Yield** is bytes for each Mbps of link, over the mean.

## What was compared

| Design | A relay's weight |
| --- | --- |
| By score | Its score |
| **Capped** | Its part of `min(prefix's score, K)`. Chosen. |
| Root | Its part of the square root of that |
| Flat | 1 |
| Votes | Its score times a factor from users' reports of its speed. Each report weighs what the user's pass spent on all four of its relays. |

All five were in the tree until the commit "directory: remove the rival ways of dealing, and passes that vote". Check out its parent to
repeat the comparisons. They were made three ways, each less general and more real than the last.

### In a flow-level model, with the real dealer

`cargo run --release -p tollgate-directory --example market [lab]`, the mean of three seeds. A tenth of the relays cheat. The first column
has the earlier client, with one path chosen by score. The others have three paths (four with votes), chosen by measured speed.

| Driftway: 500 relays of 20 to 1,000 Mbps, 10% load, K = 21 | By score, one path | By score | **Capped** | Root | Flat | Votes |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Throttling users to 0.3: gain | 4.79 | 2.65 | **1.05** | 1.06 | 1.00 | 2.44 |
| Its share of bytes, % | 9.9 | 7.6 | **5.7** | 5.7 | 5.7 | 7.3 |
| Its published figure over what it offers | 3.10 | 3.10 | **3.10** | 3.10 | 3.10 | 2.46 |
| Ten identities to a link: gain | 8.35 | 5.22 | **1.00** | 1.00 | 1.00 | 5.03 |
| Their share of bytes, % | 67.5 | 51.7 | **11.7** | 11.4 | 11.6 | 52.0 |
| The same, paying themselves to lift the knee | 67.5 | 51.7 | **11.6** | 11.4 | 11.6 | 52.0 |
| Yield of the smallest quarter | 0.49 | 0.80 | **2.38** | 2.40 | 2.41 | 0.79 |
| Yield of the largest quarter | 1.21 | 1.01 | **0.51** | 0.51 | 0.51 | 1.02 |
| What each of the largest earns, over the smallest | 22.3 | 11.3 | **1.91** | 1.91 | 1.89 | 11.6 |
| Transfer time at the 95th percentile, s | 4.04 | 4.04 | **4.11** | 4.11 | 4.10 | 4.02 |
| At 70% load: largest quarter, % full | 83 | 78 | **76** | 68 | 59 | 78 |
| At 70% load: 95th percentile, s | 15.99 | 4.22 | **4.27** | 4.81 | 7.39 | 4.21 |

| 1,000 relays of 5 to 50 Mbps, users faster than any, 12% load, K = 3.5 | By score, one path | By score | **Capped** | Root | Flat | Votes |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Throttling users to 0.3: gain | 4.73 | 3.05 | **1.09** | 1.02 | 1.00 | 1.53 |
| Its share of bytes, % | 9.3 | 2.5 | **2.8** | 2.8 | 2.8 | 1.1 |
| Its published figure over what it offers | 3.10 | 3.10 | **3.10** | 3.10 | 3.10 | 1.07 |
| Ten identities to a link: gain | 14.14 | 2.76 | **1.00** | 1.00 | 1.00 | 2.31 |
| Their share of bytes, % | 25.4 | 16.0 | **14.0** | 14.0 | 14.0 | 14.9 |
| Yields of the smallest and largest quarters | 0.57, 1.20 | 0.20, 1.52 | **0.73, 1.06** | 0.73, 1.06 | 0.73, 1.06 | 0.17, 1.57 |
| What each of the largest earns, over the smallest | 11.2 | 40.7 | **7.7** | 7.7 | 7.7 | 48.9 |
| Transfer time at the 95th percentile, s | 3.19 | 2.20 | **3.06** | 3.06 | 3.06 | 2.15 |
| At 70% load: largest quarter, % full | 80 | 81 | **81** | 77 | 70 | 82 |

On a quiet network capped dealing *is* flat among all but the slowest relays. What it adds is that it turns into dealing by score as the
network fills, where flat dealing leaves large relays 59% full and users 1.7 times slower. We had expected to take the root. It is no better when
quiet, is worse when busy, and would give a crowd of very slow relays several times their share.

It is not free. Where users can outrun relays, it uses up nearly all that the new client gained: 3.06 s against 2.20. And it needs that
client. With one path, capped dealing took 7.25 s in the second world.

### In the seeded simulation, with real clients, relays and probers

`tollgate-simulation 0..24 --throttle 0.3 --dealing capped [--truthful]`. Two of 14 relays cheat, which is 14%, and 16 users arrive after the first scores.

| | By score | **Capped** | Votes |
| --- | ---: | ---: | ---: |
| Cheats' share of bytes, %, and when truthful (each within about 0.4) | 4.6, 1.7 | **5.0, 4.5** | 4.3, 1.7 |
| Gain | 2.7 | **1.12** | 2.5 |
| Published figure over what they offer | 3.08 | **3.10** | 1.30 |
| What each of the largest quarter earns, over the smallest | 3.4 | **2.0** | 3.3 |
| Transfer time at the 95th percentile, s | 11.2 | **11.7** | 11.1 |

Here the gain falls only because the truthful relay earns more. The cheat's own share was cut by the client, not by the directory.

### Live

`tollgate-lab run scenarios/market.toml --form live --scale 0.5 --epochs 8`: 100 relays and 750 users, on one 8-core machine for each run.
Each figure is from one run, with five cheats of each kind, so differences of a tenth or two mean little.

| | By score | **Capped** | Target |
| --- | ---: | ---: | ---: |
| `cheater_gain`, favouring probes | 0.92 | **1.25** (1.252) | 1.25 |
| `cheater_gain`, five identities on one 50 Mbps link | 2.90 | **1.50** | 1.25 |
| `ring_traffic_ratio`, of each | 0.32, 1.35 | **0.45, 1.31** | 1.25 |
| Yields of the smallest and largest quarters, with no attack | 1.02, 0.93 | **1.12, 0.85** | |
| What each of the largest earns, over the smallest, with no attack | 4.6 | **3.6** | at least 1.3 |
| Transfer time at the 95th percentile: no attack, and under attack, s | 4.35, 4.15 | **4.01, 4.93** | 1.15 times |

They were [met later](market-attacks.md), which also replaced the model above. Here **the scenario's three targets are missed**: gain 1.50, traffic 1.31, and 1.23 times the transfer time. With the earlier client, scheduler
and measurement, and no attack, the 95th percentile was 7.35 s.

- The five identities score above the knee both when they cheat and when they do not, so the directory deals them alike, and no other
  rule would do better. Their truthful twins have five separate links of 10 Mbps. Sharing one of 50 really is faster, and clients reward that.
  An identity on it earned 2.6 Mbps, and an honest relay of the largest quarter 3.3.
- The lab's users all arrive in the first epoch, before any score. Their first passes are flat under every rule, which probably hides much of the
  difference between the columns.

## What identities buy

Income now follows prefixes, and a prefix is cheap. One 1 Gbps link in the model of Driftway, as ten identities instead of one:

| It earns this many times as much | By score, one path | By score | **Capped** | Flat |
| --- | ---: | ---: | ---: | ---: |
| All in one prefix | 0.5 | 1.0 | **0.9** | 8.4 |
| In ten prefixes, each scored for a tenth of the link | 0.5 | 1.0 | **8.1** | 8.4 |
| In ten prefixes, each scored for all of it | 4.1 | 5.4 | **8.1** | 8.4 |
| Minutes in which that earns the nine extra stakes of 1 GB | 2 | 3 | **11** | 11 |

**Splitting now pays even without lying, and the stake does not deter it**: it is eleven minutes' income, and it comes back. (For a 50 Mbps link in the
second world the figures are 4.7 times and 53 minutes.) What is bounded is the share, which is about that of the prefixes held, where it was over six times that. Those users are
also really served. A network that cares should be founded with a far larger `relay_stake`.

Weighting by stake was considered and not built. Volunteers bond the least that is allowed, so it would hand users to whoever is richest.

Three things cost next to nothing, and each has a bound and a test:

| | Without a bound | With it |
| --- | --- | --- |
| Identities in one /24 or /48 | Each counts | They count as one |
| Identities that never pass a probe | Four of them weigh as much as a scored relay on a quiet network | A sixteenth of the weight, all together |
| The 65,536 prefixes of one IPv6 /32 | Each counts | A sixteenth of the weight |

IPv4 /16s have no such bound. A young network may well have most of its relays with one provider, and the bound would then multiply any outsider's share.

The knee as first sketched counted all paid traffic. A ring pays only the 2% fee to send money to itself, and with scores of 1 Gbps it could have
lifted the knee above every honest score. Counting each prefix's traffic only up to the knee leaves it a tenth of the say: 10 Mbps becomes 11 in the test.

## The censor's price

`tollgate-lab censor`, with 40,000 relays at 10% load.

| Credit spent on passes | By score: relays, and capacity | Capped: both |
| --- | ---: | ---: |
| 1 GB | 9%, 17% | 10% |
| 4 GB | 28%, 47% | 32% |
| 17 GB | 64%, 82% | 77% |
| 34 GB | 80%, 92% | 94% |
| 67 GB | 92%, 98% | 99.5% |

Listing nine relays in ten costs about half of what it did. Listing half of the capacity costs about half as much again as it did, because a pass no longer leads
to the largest relays. At 70% load the figures are those of dealing by score.

## Passes that vote

Votes are the only design that moves the published figure, and where users can outrun relays they bring it close to the truth: 1.07 times what is offered in the
model, and 1.30 with real clients. They were not shipped, because:

- At Driftway's load few users can feel a throttle. The figure stays at 2.46, and ten identities to a link keep 52% of the bytes.
- They leave a gain of 1.5 to 2.5. Probably that is because a cheat is dealt by its false score until votes come in, and keeps the users who have met it.
- They cost honest relays. At the 5th percentile the published figure falls from 0.93 of the link to 0.82. A ring that buys passes for 11% of what users
  spend takes that to 0.52, and its own figure up to 1.31.
- They need money to be locked to the four relays of a pass, with no refund. That part was assumed and not built. A censor who blocks the four strands it.

With capped dealing as well, the model gave a gain of 1.01 to 1.03, and published figures of 1.06 and 2.24. That is the design to take up if the published
figure ever has to mean what users get.
