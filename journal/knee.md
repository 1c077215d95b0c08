# Where the knee goes, once a census counts each link once

## The problem

A prefix weighs `min(capacity, K)`. [With K set by load](dealing.md), a quiet network deals all prefixes alike, so income follows addresses even when [a census](census.md) has found that they share a link.
With no knee, a ring that rents a fast link for each measurement takes most users. No rule stops both: if splitting a link in `k` gains `a`, and showing `k` times a link gains `b`, then `a × b = k`.
So rules are compared by the share of all bytes that the worst ring takes.

## Three rules, in the model

`tollgate-market rings driftway --seeds 1`: 200 relays with a mean of 105 Mbps, at 10% load, with the real dealer and clients. A census lets a link show 1.5 times itself. The rivals are in commit 785dfd0e, as
`KNEE_MBPS=0` and `KNEE_MBPS=10000`, and so are the client's, as `BAR=own` and `BAR=capped`. Commit d4d252fa removes them. Each figure is from one seed.

| Per cent of all bytes | K by load (20 Mbps) | **Balanced (150 Mbps)** | Linear |
| --- | ---: | ---: | ---: |
| A tenth of the capacity, as links of 1 Gbps in 1 prefix each | 1.3 | **2.2** | 9.3 |
| In 10 prefixes each | 10.9 | **17.6** | 14.2 |
| In 70 prefixes each | 46.8 | **19.2** | 15.5 |
| A tenth of the prefixes, each with 1 Gbps on call | 9.4 | **15.3** | 42.2 |
| *The worst of them* | 46.8 | **19.2** | 42.2 |
| Mbps that each of the smallest quarter carries, with no ring | 8.05 | **2.95** | 2.39 |
| Each of the largest quarter | 10.1 | **18.3** | 22.4 |
| Transfer time at the 95th percentile, s | 3.84 | **3.64** | 3.60 |

The balanced knee meets the target of 20%, narrowly. A ring that has both 70 prefixes to a link and links on call takes 62%. With no census in force, that is every splitter, so the knee then follows the load as before.

**Live,** only the balanced knee has figures. In `many-prefixes.toml` the ring took 9% of the bytes with 25 relays, and 16% in a void run with 50. Runs of the three rules side by side starved their 4 cores, and gave nothing.
Those runs say little about the rule: with flat dealing and no census, the same attacker took only 15%, because it stalls its users for so many probes that they leave.

**What it costs.**

- Small volunteers lose almost two thirds of their income. They still earn 1.2 times the mean for each Mbps.
- A link of 1 Gbps still earns 8 times as much in ten prefixes as in one.
- A relay that favours probes gains more over its *truthful twin*, since the twin is now dealt by its small link. In the model of the lab, a throttle to 0.3 gains 1.51, where it gained 0.59. One to 0.1 gains 7.0, and a long pause 32.
  So we expected `scenarios/market.toml` to miss its `cheater_gain` of 1.25. Live it did not: at scale 0.3 for 7 epochs, with three throttlers, the gain was 0.95, the worst traffic ratio 1.01, and the ratio of transfer times 1.02. That is one small run. The model's throttlers earn 0.33, 0.13 and 0.18 of an honest share, and none of the six that we ran earned over 0.69.
  We took that, because throttling loses money under either rule, and splitting took half of the network.

## Setting K without a founder's guess

K should be about 1.5 times the mean honest link, but a ring moves the mean as it likes. These are the ring's shares of the *weight*, in per cent, by arithmetic on Driftway's links.
A splitter has a tenth of the capacity and shows 1.5 times that. The other ring has a tenth of the prefixes.

| K is | Split in 140 prefixes, beside 180 honest | In 600 | 1 Gbps on call | The same, if honest links come in five sizes | 2 Gbps on call |
| --- | ---: | ---: | ---: | ---: | ---: |
| 1.5 times the honest mean, if that were known | 17.6 | 17.6 | 17.6 | 18.7 | 17.6 |
| The highest at which prefixes under 4/7 of K hold at most 2/5 of the weight | 19.3 | 19.3 | 22.8 | 37 | 68 |
| The highest at which the weighted mean weight is 0.7 K | 21.3 | 64 | 21.1 | 19.9 | 68 |

Every rule that has no unit has a cliff, since many small prefixes beside a few large ones look the same whichever is the ring. So the chosen rule has one number in it:

```text
K = min(150 Mbps, 2 × the size under which 1/3 of all capacity lies)
```

A splitter moves that quantile only by its share of the capacity, however many prefixes it has, and links on call cannot lift K over 150 Mbps. Two kinds of network are served badly.
If all honest links are around 10 Mbps, a ring that shows twice their total capacity lifts K to 150. If they are all around 1 Gbps, dealing is flat while the network is quiet, and splitting pays as it did.

## The client

**Its bar rewarded a low claim.** A path had to reach half of its own score, or the fastest path's speed. So wherever the user's line was the limit, a large honest relay lost ties by noise, and a ring of small
identities never did. In the model of Driftway, with K = 150, one seed, and a ring that shows 1.65 links in 70 prefixes:

| A path has to reach | The ring's bytes, % | A throttler's | Median transfer, s |
| --- | ---: | ---: | ---: |
| Half of its score, as before | 26.1 | 6.1 | 0.72 |
| The same, up to 15 Mbps | 22.2 | 6.7 | 0.68 |
| **Half of its score or of the fastest path, whichever is less** | **20.4** | **7.9** | **0.68** |

**It never let go.** A client kept a relay for as long as that was fast enough, whatever the directory came to say. So a ring that was listed before the first census kept those users, and one that gave its link to
other identities in each census would have collected more each time. A relay that the client's passes have stopped showing now counts as a poor path.

## Holding a relay to its score more harshly

A throttler earns much of its gain by being tried again every 3 epochs. "client: try harsher ways of holding a relay to its score" has two cures. One remembers a relay that gave under half of its score, and the other also squares that shortfall.
Each cell has the gain over the truthful twin, and in brackets the ring's bytes over its share of the relays. The lab's world has 3 seeds, and Driftway 1.

| | **Neither** | The memory | Both |
| --- | ---: | ---: | ---: |
| Lab: throttles to 0.3 | **1.52 (0.33)** | 1.17 (0.23) | 1.06 (0.21) |
| Lab: five prefixes that together show 1.5 times their link | **1.90 (1.04)** | 2.13 (1.09) | 2.22 (1.12) |
| Driftway: throttles to 0.3 | **2.03 (0.79)** | 2.01 (0.77) | 2.06 (0.77) |
| Driftway: per cent of all bytes for 70 prefixes to a link | **19.2** | 19.1 | 19.5 |

In one seed the memory also took a throttle to 0.1 from 7.0 to 1.5, and the long pause from 32 to 5.7. None of the 15 throttlers then had over 0.83 of an honest share.

We shipped it, and took it out again in "client: forget every slow relay after 3 epochs again". A shared link never falls short of its small scores, so it wins what honest relays lose by one slow download.
That was already the worst gain, and with no census its bytes rose to 1.35 times its share, past its test's 1.3. At Driftway neither cure does anything, since few users are fast enough to feel a throttle.

**So a gain of 1.25 is missed.** Only flat dealing comes near it, and that gives a splitter half of all bytes. Under the balanced knee a throttler beats only its twin, and earns less than its own link would honestly.
