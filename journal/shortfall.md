# Remembering a relay that fell far short of its score

A client forgot a relay's speed after 3 epochs, and then tried it again. A relay that pauses for 11 s, or throttles its users, earned from each such trial: 2.2 times its truthful twin for the pause. The targets were 1.1 for every throttler and the pause, and 1.35 for a shared link, while small honest relays keep their traffic at high load.

A client now keeps a speed for 36 epochs if it is under a bar. The record is the one that it already saves, so this outlasts a restart. All figures are from the model, `tollgate-market attacks lab --no-census`, which drives the real pool. `kept` is the largest share of its score that any relay has given the client.

| The bar | The pause | A shared link, each relay scored for its part | The smallest quarter's Mbps at `--load 0.7` |
| --- | ---: | ---: | ---: |
| None | 2.22* | 1.31 | 3.72* |
| min(score, fastest) / 4, as first proposed | 1.03* | 1.32 | 2.88* |
| The same, over 8 | 2.01* | | 3.30* |
| The first, times the median share of it that relays gave | 1.70* | | 3.55* |
| min(kept × score, fastest) / 4 | 1.19* | | 3.49* |
| The first, times min(1, (kept / 0.75)²) | 1.41 | 1.31 | |
| min((kept / 0.75)² × score, fastest) / 4 | 1.24 | 1.34 | |
| 0.36 × min(kept² × score, fastest) | 1.14 | 1.34 | |
| 0.38 × the same | 1.11 | 1.36 | |
| **0.40 × the same** | **1.07** | **1.36** | **3.69** |
| 0.45 × the same | 1.03 | 1.38 | 3.69* |

A star marks one seed, and the rest are means of 4. The factor was chosen on these same seeds. The first two figures for a shared link are from an earlier trial.

The fixed bar cost small relays 23% of their traffic at high load, because a busy link gives each user a fraction of its score. Then no relay keeps its score, which is what `kept` sees. A relay's own word that it is overloaded was rejected as the sign, since a cheater would say so too.

**No factor meets both targets.** A higher bar also remembers honest relays that were briefly busy, and their users probably go to the shared link. At 0.40 that link misses its target by 0.01. The worst throttler, which throttles only while it leads, gains 1.09 under each bar that it was run with.

Not measured: Driftway's world, the pause at high load, and real links.
