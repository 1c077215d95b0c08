# Attacks on the market, by someone who had read the client

## The problem

With [capped dealing](dealing.md) and [three paths](paths.md), `scenarios/market.toml` still missed its targets: five identities on one link gained 1.50 in one run
at half size, and 1.82 in a second. Nobody had yet tried an attacker that adapts to the client's rule.

**Gain** is the ring's bytes over those of its *truthful twin*, whose links really are what the ring gave users. **Traffic** is its share of bytes over its share of identities.

## The model

The earlier model had its own imitation of the client, so it could not show a flaw in the real one. `crates/market` drives the real pool, stopwatch and dealer over
flow-level links. Its attackers recognise every probe, and can read each client's memory.

    cargo run --release -p tollgate-market -- attacks lab|few-sites|driftway [--seeds 4] [--load 0.7]

*Lab* has `market`'s small relays and fast users. In *few sites* those users keep to eight sites, each pinned to an exit. *Driftway* has the design target's links and load.

## What was found

Gain, and traffic in brackets. Four seeds in the first two worlds, and one in Driftway. A throttle is to 0.3 unless it says otherwise.

| Attack | Lab, before | **Lab** | Few sites, before | **Few sites** | Driftway, before | **Driftway** |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Throttles everyone | 1.00 (0.29) | 0.59 (0.25) | 1.01 | 0.70 | 1.07 | 0.85 (0.52) |
| The same, to 0.1 | 1.19 | 1.01 | 1.17 | 0.98 | 1.24 | 0.70 |
| Spares half of the users | 1.00 | 0.82 | 1.03 | 0.87 | 1.11 | 0.98 |
| Baits with 20 MB | 0.90 | 0.85 | 0.98 | 0.89 | 1.13 | 0.95 |
| Is fast for each download's first second | 1.10 | 0.80 | 1.15 | 0.88 | 1.06 | 1.05 |
| The same, and then throttles to 0.1 | **1.61** | 0.96 | **1.65** | 1.04 | 1.17 | 0.97 |
| Throttles every other 200 s | 0.94 | 0.67 | 1.03 | 0.76 | 0.89 | 0.79 |
| Throttles while it leads | 0.99 | 0.90 | 0.97 | 1.03 | 1.17 | 1.00 |
| Stays just over the threshold | 0.89 | 0.77 | 0.93 | 0.93 | 1.18 | 0.94 |
| Is fast only while untimed | 0.88 | 0.64 | 0.94 | 0.80 | 1.11 | 0.84 |
| Throttles sites that it has won | 0.95 | 0.94 | 1.00 | 0.76 | 1.03 | 0.93 |
| Pauses for 11 s, like a long poll | **12.8** (1.15) | **2.12** (0.20) | **11.6** | **2.10** | **71.6** (1.57) | **5.10** (0.14) |
| Shares a link among prefixes | **3.25** (1.79) | 1.17 (1.09) | **2.95** | 1.16 | 1.03 (1.17) | 1.00 (1.00) |
| The same, each claiming only its part | **3.25** | **1.32** (1.23) | **2.95** | **1.27** | 1.03 | 1.00 |

### The stopwatch could be stopped

A pause of 10 s was taken for a long poll, and left out. So a relay could send a few bytes, wait 11 s, send the rest at once, and be timed at its whole link.
Such a pause now counts for as long as the bytes after it would take at 2 Mbps. Counting all of it would have condemned any relay that carries a pushed picture.

Live, in `scenarios/long-pause.toml`, the ring's traffic fell from 1.70 to 0.21, and users' 95th percentile from 12.5 to 5.6 s. That ring paused probers too, and so had no
score; the run shows only what clients do.

### The gain was the client's doing, and not the score's

Identities on one 50 Mbps link are dealt exactly as their twins of 10 Mbps are. But on a quiet network each of them really is five times as fast, and the client gave
everything to its fastest path. So what a relay earned was nearly proportional to its link, and a link could be counted once for each name.

These variants were tried as local changes, on two seeds. Only the first and the chosen one are in the history.

| A path is as good as the fastest if it reaches | Lab: 95th percentile, s | Shared link: gain, traffic | Throttler's traffic | Driftway: largest quarter over smallest |
| --- | ---: | ---: | ---: | ---: |
| Its speed | 3.62 | 3.01, 1.83 | 0.31 | 1.93 |
| Half of its speed | 3.94 | 2.22, 1.68 | 0.36 | |
| Half of that, or 5 Mbps | 4.36 | 1.32, 1.26 | 0.39 | |
| A typical download in 2 s | 4.16 | 1.52, 1.34 | 0.37 | 1.25 |
| In 4 s, and a quarter of the median score | 5.08 | 1.13, 1.14 | 0.49 | 1.41 |
| **In 3 s, and half of its own score** | **4.74** | **1.22, 1.19** | **0.28** | **1.43** |
| In 4 s, and half of its own score | 5.18 | 1.13, 1.12 | 0.27 | 1.43 |

The fifth row was nearly chosen. Two tests of the pool then showed that a relay which gave 6 Mbps of its 20 kept its whole share. Holding each relay to its own score
mends that, needs no median, and makes a false score cost traffic.

**This is paid for by users of slow networks.** In the lab's world, the model's median transfer goes from 0.73 to 0.87 s and its 95th percentile from 3.39 to 4.63 s.
Live, the 95th percentile was 4.18 s before, at half size, and 4.98 s after, at full size. In Driftway it goes from 3.76 to 3.84 s. At 70% load it is 5% worse in the lab's world, and 1% in Driftway.
We took that because a ring with a tenth of the names could otherwise watch nearly a fifth of all traffic. Long downloads still find the fastest path.

## Live

`scenarios/market.toml`, one run to a column. At full size, each of its three runs had three hosts of 8 cores, and `tollgate-lab report` joined them.

| | Before, half size | Before, again | The 2 s variant, half size | **Now, full size** | Target |
| --- | ---: | ---: | ---: | ---: | ---: |
| `cheater_gain`, favouring probes | 1.25 | 0.74 | 0.50 | **0.96** | 1.25 |
| `cheater_gain`, five identities to a link | 1.50 | 1.82 | 0.85 | **1.03** | 1.25 |
| `ring_traffic_ratio` | 1.31 | 0.85 | 0.98 | **0.86** | 1.25 |
| `transfer_time_ratio` | 1.23 | 1.05 | 1.05 | **1.03** | 1.15 |
| `honest_pay_share` | | 0.998 | 0.999 | **0.999** | 0.99 |
| Yields of the smallest and largest quarters | | 1.05, 0.83 | 1.34, 0.68 | **1.82, 0.55** | |
| What each of the largest earns, over the smallest | | 4.2 | 3.0 | **1.7** | at least 1.3 |

The full run, and those below, were made just before one last change, by which untimed paths are no longer drawn at random. A full run on two hosts of 5 cores was void.
So was one on a single host of 8 cores, whose open files rose from 16,000 to the limit of 20,000 as downloads piled up. No single host with enough cores was tried.
The lab now shares such a run among processes. On one host of 8 cores, two processes took the main run to its end with no violation, but on processors that were 92% busy, and users got only 0.8 of what they asked for.
At `--scale 0.55 --epochs 7`, also in two processes, they got all of it, with a 95th percentile of 5.8 s and `ring_traffic_ratio` 0.94. Neither had its controls.

**One run says little.** Relays of one size differ in earnings by about 40%, by the luck of which users they are dealt. With ten cheats of a kind, a gain is
good to about a fifth. The model expects 1.17, so we expect perhaps one run in three to miss 1.25.

Against the first release (044e5ec, with only the timing of transfers added), in `scenarios/calm-market.toml`, in turns on each of three hosts:

| | First release | Now | Ratio |
| --- | --- | --- | --- |
| 95th percentile, s | 9.40, 8.71, 11.99 | 4.34, 4.48, 4.72 | 0.46, 0.51, 0.39 |
| Median, s | 1.23, 1.22, 1.43 | 0.94, 0.98, 1.03 | 0.76, 0.80, 0.72 |

## What is left

- **The worst gain is 5.1, by pausing.** That relay offers a hundredth of its link, and its twin is so small that it is hardly dealt. It earns a seventh of an
  honest share, all from users' trials, and costs them a fifth to two fifths at the 95th percentile. Only a published figure that follows users' reports would remove the trials.
- **The worst with a usable service is 1.32**, by sharing a link and claiming only a part of it. That claim is true. What gains is that five users seldom need the link at once.
- At 70% load, in the lab's world, a shared link gains 1.39 with traffic of 0.84, and throttlers make the 95th percentile 1.24 times as long. Each is from one seed.
- A client learns scores when it asks a pass, so a short-lived one may hold old ones or none. It then asks only the typical download of a path.
- Of the adaptive attacks, only the pause was confirmed live. The model has no uploads, second hops or reused connections.

## Splitting a link

One link of 1 Gbps in ten prefixes earns 8.1 times what it does in one. We looked for a better trade-off, and found none.

**A softer knee** lets weight grow above the knee as a power of the score. It is the commit "directory: let weight grow beyond the knee as a power of the score, as a
rival", which the next removes: `KNEE_POWER=0.25 tollgate-market sybils driftway --seeds 2`.

| Power | **0** | 0.1 | 0.25 | 0.5 | 1 |
| --- | ---: | ---: | ---: | ---: | ---: |
| Ten prefixes over one, each scored for a tenth | **8.1** | 6.1 | 4.5 | 2.8 | 1.2 |
| The same, each scored for all of the link | **8.1** | 7.4 | 6.9 | 6.8 | 5.8 |
| Their gain over truthful twins | **1.01** | 1.22 | 1.54 | 2.43 | 4.98 |
| Their traffic | **1.14** | 1.40 | 1.83 | 2.78 | 5.00 |
| Yields of the smallest and largest quarters | **3.31, 0.45** | 3.04, 0.49 | 2.83, 0.56 | 2.27, 0.68 | 1.15, 0.97 |
| What each of the largest earns, over the smallest | **1.43** | 1.68 | 2.07 | 3.14 | 8.91 |

Splitting never pays less than 5.8 times, because the splitter can always show the whole link. Ten such identities look like ten honest relays of 100 Mbps, or of 1 Gbps,
as they please. A rule that reads only scores must reward the one disguise or the other. The hard knee at least holds the ring's traffic to its share of prefixes.

**Age** was not built. With 5% of relays replaced each hour, a weight that takes a day to grow leaves the mean volunteer 0.58 of it. Sybils in a data centre stay, so
after one day they would get 1.7 times what they do now.

**Stake** comes back, so no amount outweighs an income that is eight times as large. It can only make credit the scarce thing. By arithmetic, at Driftway's size:

| `relay_stake` | 1 GB | 25 GB | 100 GB |
| --- | ---: | ---: | ---: |
| The split link earns its nine extra stakes in | 11 minutes | 5 hours | 18 hours |
| 20,000 Sybils, for a third of the traffic, lock this much of the 10 PB that exists | 0.2% | 5% | 20% |
| The 40,000 honest relays lock | 0.4% | 10% | 40% |

A volunteer has no credit until somebody sends it some, so a large stake moves the question to whoever hands stakes out. The default stays, and
[the founding guide](../docs/guides/founding.md#2-agree-on-a-plan) gives the choice. **So a cheap crowd is bounded only by its share of prefixes, and by what its links can deliver.**

## Wrong guesses

- We expected the threshold and the optimism about untimed paths to be the weak points. Neither gained over 1.18. The hole was an exception written for honest sites.
- We first took demand from each 2 s lap. A slow path has small laps, so it would have lowered its own bar. Demand counts whole downloads.
- Remembering slow relays for a day in place of three epochs took a tenth off users' 95th percentile, and raised the shared link's gain. We left it alone.
