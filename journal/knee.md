# Where the knee goes, once a census counts each link once

## The problem

A prefix weighs `min(capacity, K)`. [With K set by load](dealing.md), a quiet network deals all prefixes alike, so income follows addresses even when [a census](census.md) has found that they share a link.
With no knee, a ring that rents a fast link for each measurement takes most users. No rule stops both: if splitting a link in `k` gains `a`, and showing `k` times a link gains `b`, then `a × b = k`.
So rules are compared by the share of all bytes that the worst ring takes.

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
