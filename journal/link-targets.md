# The 84 targets on emulated links

**71 are met:** 37 of 42 with UDP, and 34 without. The old session met 15. Of the 13 misses, 11 are with two hops.

These are real programs at "prober: plan no short probe just before a census", over three rounds of 42 runs. No byte was wrong, no run was left out, and none had over 1% late packets.
Eleven ran at a time on 4 cores, which were at times 95% busy. One round before [the last fixes](lossy-links.md) met 55, but with 16 at a time beside other work, so not all of the gain is theirs.

| Case | The link, or what happens |
| --- | --- |
| hostile, far, good | 300 ms, 5% loss and 10 Mbps; 200 ms, 1% and 20 Mbps; 40 ms and 50 Mbps |
| crowded | Ten users' relay falls from 30 Mbps to 400 kbps for 40 s |
| small-relays | A user of 100 Mbps has relays of 10 |
| relay-dies, exit-dies, new-address | In a download, the first relay or the exit goes silent, or the user's address changes |

A figure is the median of the rounds, with their range. Misses are bold. A call's packet is bad if it is lost or 150 ms late.

| Case | Measure | Hops | With UDP | Target | Without | Target |
| --- | --- | ---: | --- | --- | --- | --- |
| hostile | A page's time over TCP's | 1 | 0.51 (0.50 to 0.53) | ≤ 0.55 | 0.73 (0.62 to 0.74) | ≤ 0.8 |
| hostile | A page's time over TCP's | 2 | 0.49 (0.49 to 0.50) | ≤ 0.55 | **0.88** (0.74 to 0.97) | ≤ 0.8 |
| hostile | A download's speed over TCP's | 1 | 1.17 (1.15 to 1.24) | ≥ 1.15 | 1.06 (0.97 to 1.10) | ≥ 1.0 |
| hostile | A download's speed over TCP's | 2 | 1.24 (1.22 to 1.24) | ≥ 1.15 | 1.05 (0.91 to 1.06) | ≥ 1.0 |
| hostile | A call's bad packets, % | 1 | 0.1 (0.0 to 0.8) | ≤ 2 | **32.9** (23.5 to 41.1) | ≤ 30 |
| hostile | A call's bad packets, % | 2 | **4.3** (1.3 to 6.3) | ≤ 2 | **73.7** (65.2 to 77.6) | ≤ 30 |
| hostile | A request beside a download, over one alone | 1 | 1.12 (1.08 to 1.14) | ≤ 1.5 | 0.92 (0.89 to 1.27) | ≤ 2.0 |
| hostile | A request beside a download, over one alone | 2 | 1.15 (1.14 to 1.21) | ≤ 1.5 | 1.78 (1.64 to 1.98) | ≤ 2.0 |
| far | A page's time over TCP's | 1 | 0.55 (0.53 to 0.55) | ≤ 0.6 | 0.63 (0.63 to 0.69) | ≤ 0.68 |
| far | A page's time over TCP's | 2 | 0.57 (0.55 to 0.58) | ≤ 0.6 | 0.67 (0.65 to 0.74) | ≤ 0.68 |
| far | A download's speed over TCP's | 1 | 1.09 (1.08 to 1.09) | ≥ 1.0 | 1.05 (0.92 to 1.09) | ≥ 0.95 |
| far | A download's speed over TCP's | 2 | 1.08 (1.07 to 1.09) | ≥ 1.0 | 1.06 (1.04 to 1.06) | ≥ 0.95 |
| far | A call's bad packets, % | 1 | 0.0 | ≤ 1 | 3.9 (0.9 to 10.3) | ≤ 10 |
| far | A call's bad packets, % | 2 | 0.0 | ≤ 1 | 5.2 (1.7 to 5.3) | ≤ 10 |
| far | Cold start, s | 1 | 2.37 (2.25 to 2.38) | ≤ 3 | 2.46 (2.34 to 2.63) | ≤ 3 |
| far | Cold start, s | 2 | **3.37** (2.95 to 3.48) | ≤ 3 | **4.12** (3.04 to 4.48) | ≤ 3 |
| far | A request beside a download, over one alone | 1 | 1.22 (1.14 to 1.24) | ≤ 1.5 | 1.12 (1.11 to 1.24) | ≤ 2.0 |
| far | A request beside a download, over one alone | 2 | 1.25 (1.16 to 1.26) | ≤ 1.5 | 1.40 (1.30 to 1.43) | ≤ 2.0 |
| good | A page's time over TCP's | 1 | 0.77 (0.77 to 0.82) | ≤ 0.8 | 0.81 (0.78 to 0.82) | ≤ 0.85 |
| good | A page's time over TCP's | 2 | **0.83** (0.79 to 0.84) | ≤ 0.8 | **0.852** (0.84 to 0.89) | ≤ 0.85 |
| good | A download's speed over TCP's | 1 | 1.00 (0.99 to 1.00) | ≥ 0.95 | 1.00 (0.99 to 1.00) | ≥ 0.95 |
| good | A download's speed over TCP's | 2 | 0.99 | ≥ 0.95 | 0.98 (0.98 to 0.99) | ≥ 0.95 |
| good | A call's bad packets, % | 1 | 0.0 | ≤ 1 | 0.0 | ≤ 5 |
| good | A call's bad packets, % | 2 | 0.0 | ≤ 1 | 0.0 | ≤ 5 |
| good | A request beside a download, over one alone | 1 | 1.24 (1.21 to 1.27) | ≤ 1.5 | 1.21 (1.17 to 1.25) | ≤ 2.0 |
| good | A request beside a download, over one alone | 2 | 1.30 (1.26 to 1.32) | ≤ 1.5 | 1.34 (1.23 to 1.74) | ≤ 2.0 |
| crowded | Longest stall, s | 1 | 2.39 (2.12 to 2.94) | ≤ 3 | 6.10 (5.61 to 6.49) | ≤ 7 |
| crowded | Longest stall, s | 2 | **7.02** (5.72 to 7.23) | ≤ 3 | **11.95** (6.83 to 16.26) | ≤ 7 |
| crowded | Requests answered, % | 1 | 100.0 | ≥ 99 | 100.0 | ≥ 85 |
| crowded | Requests answered, % | 2 | 100.0 | ≥ 99 | 96.7 (90.0 to 100.0) | ≥ 85 |
| crowded | Share of the link used | 1 | 0.86 (0.86 to 0.87) | ≥ 0.85 | **0.74** (0.65 to 0.75) | ≥ 0.8 |
| crowded | Share of the link used | 2 | **0.75** (0.73 to 0.78) | ≥ 0.85 | **0.66** (0.61 to 0.71) | ≥ 0.8 |
| small-relays | Four sites over TCP's | 1 | 3.06 (3.00 to 3.07) | ≥ 2.5 | 3.03 (2.98 to 3.04) | ≥ 2.2 |
| small-relays | Four sites over TCP's | 2 | 2.89 (2.87 to 2.91) | ≥ 2.5 | 2.89 (2.83 to 2.91) | ≥ 2.2 |
| small-relays | One download over TCP's | 2 | 2.70 (2.69 to 2.71) | ≥ 2.5 | 2.62 (2.48 to 2.63) | ≥ 2.2 |
| relay-dies | Longest stall, s | 1 | 2.29 (2.28 to 2.30) | ≤ 3 | 2.31 (2.28 to 2.33) | ≤ 3 |
| relay-dies | Longest stall, s | 2 | 0.35 (0.33 to 0.39) | ≤ 0.5 | 0.31 (0.29 to 0.69) | ≤ 1 |
| exit-dies | Longest stall, s | 2 | 2.29 (2.25 to 2.35) | ≤ 3 | 2.30 (2.30 to 2.31) | ≤ 3 |
| new-address | Longest stall, s | 1 | 0.35 (0.33 to 0.35) | ≤ 0.5 | 0.58 (0.57 to 0.60) | ≤ 1 |
| new-address | Longest stall, s | 2 | 0.38 (0.36 to 0.39) | ≤ 0.5 | 0.57 (0.57 to 0.70) | ≤ 1 |
| new-address | Connections cut | 1 | 0 | ≤ 0 | 0 | ≤ 0 |
| new-address | Connections cut | 2 | 0 | ≤ 0 | 0 | ≤ 0 |

An exit dies under a download that is 10 s old. One that is over 20 s old [waits 12 s](lossy-links.md#an-exits-outage-cut-every-connection), and would miss those four targets.

On *far*, first hops were paid 2.9 to 3.6% beyond a page's size with UDP, and 4.3, 4.3 and **6.5%** without. The target is 5%.

## The misses, worst first

1. **A crowd behind a fallen first hop** stalls for 7 to 12 s, and a quarter to a third of the link is not payload. Without UDP, one hop misses that share too.
2. **Calls at 5% loss without UDP.** With two hops, [stripes overflow the user's link](lossy-links.md#what-is-left).
3. **A cold start with two hops** [opens its two channels in turn](failover.md#what-is-left).
4. **Pages with two hops** miss by a tenth at most, and are still faster than plain TCP's.

## Links of our own

*Rough* has 200 ms, 30 ms of jitter, 3% loss in bursts of 6, and 10 Mbps down with 1 up. Each cell lists three rounds of the same programs. **The second and third shared their cores with other work,** and had up to 6% late packets.

| On *rough* | Plain TCP | One hop | Two hops | One hop, no UDP | Two hops, no UDP |
| --- | --- | --- | --- | --- | --- |
| Page, s | 4.9, 5.2, 5.2 | 3.4, 4.7, 5.6 | 3.4, 5.2, 4.9 | 4.0, 5.4, 5.4 | 5.6, 5.8, 5.2 |
| Download, Mbps | 7.4, 8.3, 8.1 | 8.6, 8.0, 7.6 | 8.8, 7.6, 5.5 | 7.6, 4.9, 5.8 | 6.0, 7.9, 5.9 |
| A request beside it, ms | 545, 606, 652 | 318, 472, 547 | 434, 653, 599 | 1632, 1496, 600 | 1599, 1453, 777 |
| A call's bad packets beside it, % | 4, 5, 7 | 1, 7, 14 | 20, 47, 42 | 34, 45, 19 | 41, 30, 37 |
| Upload, Mbps | 0.83, 0.82, 0.78 | 0.73, 0.65, 0.65 | 0.60, 0.51, 0.62 | 0.68, 0.69, 0.64 | 0.55, 0.55, 0.60 |
| A request beside that, ms | 825, 538, 892 | 435, 405, 453 | 455, 1045, 539 | 2555, 1875, 2383 | 1688, 1842, 1898 |
| A download beside that, Mbps | 6.3, 6.4, 5.4 | 6.2, 4.6, 3.6 | 5.0, 1.0, 4.4 | 3.5, 4.0, 3.0 | 2.0, 1.4, 2.0 |

No byte was wrong and no connection was cut. But **by *hostile*'s targets this link misses pages, most calls, and most requests beside a transfer.** Uploads get 0.6 to 0.9 of TCP's speed.

These ran in the same rounds, under a download and an upload, and cut neither:

| Fault | Runs | Longest gap, s |
| --- | ---: | --- |
| The exit is silent for 4 s, when the transfers are 30 s old | 12 | 4.0 to 4.8 in nine, and 6.9 to 7.4 for three uploads |
| A first hop dies just after UDP was policed | 12 | 1.0 to 2.9, and **5.5** once, which is not traced |
| UDP is cut six times, of which about two find it in use | 6 | 1.8 at most |

The outside checks of a download that loses every first hop, of UDP, of cautious exits and of a censor's probes each passed once on these programs.

## Scenarios, scaled down

These ran once each on 4 cores, before the last fixes and beside other work. None broke a promise.

| Scenario | Size | Targets |
| --- | ---: | --- |
| `behind-walls` | 0.3 | All met: first byte 2.7 s, recovery 3.3 s, pay 1.007, relays behind NAT earning 1.0. One payout waited 62 s, which is not traced. |
| `long-split` | 0.1 | Catch-up 0.32. **Pay 0.976:** one relay of 11 left for good in the partition, and its held pay is all of the shortfall. |
| `stampede` | 0.14 | First byte 7.3 s, recovery 4.4 s, the worst relay's pay 0.978. **Pay 0.986, links used 0.59, scores' 5th percentile 0.52.** |

Whole, on 5 and 7 hosts and after those fixes, `long-split` met every target. `stampede` missed two: links used, 0.61 against 0.8, and scores' 5th percentile, 0.61 against 0.7. [The old session](live-scenarios.md) had 0.68 and 0.70.
