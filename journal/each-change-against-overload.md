# Each change against overload, by itself

[The runs at full size](overload-and-halts.md) had all the changes together.

**What we kept, and why.** The retry budget gains most. The port's own threads gain nothing at an end, and may cost 1 s there and 30% of a claim's wait in an overload. We kept them since they are meant for halts, and the only halt at full size had them. **A run of everything but the port is owed,** and if it is as good in a halt, the port should go. Unhurried batches show no gain either.

## Against the release

30d6a837 and 35c8b174 ran in turns, three times each, on a quiet machine of 32 virtual EPYC cores. Release builds; each commit's lab ran its own validators and callers; files were in memory.
No run was void or broke a promise. The host was contended in the new side's second run (38 s of waiting for CPUs, against 4 to 11).

    tollgate-lab surge --rate R --usual-rate 1000 --seconds 40 --after-s 15 --validator-cpus TWO_CORES --out DIR
    tollgate-lab flood --channels 2000000 --relays 40000 --epoch-s 20 --out DIR
    tollgate-lab crowd --newcomers-per-s 1000 --regulars-per-s 200 --seconds 30 --warm-up-s 10 --out DIR

The four rates ran side by side on disjoint cores (`taskset`, `scripts/own-network`): four validators shared 2, and the lab had 4 to 9. It was never over 0.04 s late. Flood and crowd each had the whole machine.

| Offered a second | | 30d6a837 | 35c8b174 | Ratio of medians |
| ---: | --- | --- | --- | ---: |
| 3,000 | Carried a second | 2,914; 2,911; 2,891 | 2,912; 2,917; 2,911 | 1.00 |
| | A claim's wait, 99%, s | 3.13, 3.21, 3.22 | 3.24, 3.12, 3.27 | |
| | Recovery, s | 16.0, 14.3, 16.5 | 12.8, 6.9, 10.7 | |
| 4,500 | Carried a second (all users answered) | 4,286; 4,281; 4,265 | 4,179; 4,234; 4,212 | **0.98** |
| | A claim's wait, 99%, s | 4.46, 6.06, 5.36 | 7.36, 4.98, 5.28 | |
| | Recovery, s | 14.0, 15.9, 15.1 | 9.3, 17.0, 11.9 | |
| 6,000 | Carried a second | 4,002; 3,647; 3,975 | 3,267; 3,900; 3,767 | 0.95 |
| | Openings answered | 59%, 48%, 55% | 38%, 59%, 56% | |
| | A claim's wait, 99%, s | 10.7, 13.2, 11.1 | 17.2, 14.4, 13.4 | **1.30** |
| | Recovery, s | 15.4, 16.4, 14.3 | 19.7, 15.4, 17.8 | |
| 9,000 | Carried a second | 3,467; 3,101; 3,134 | 3,060; 3,438; 3,313 | 1.06 |
| | Share of its best rate (median at 4,500) | 81%, 72%, 73% | 73%, 82%, 79% | |
| | Openings answered | 14%, 14%, 11% | 14%, 18%, 18% | |
| | A claim's wait, 99%, s | 33.7, 38.1, 34.4 | 43.4, 42.1, 35.5 | 1.22 |
| | Recovery, s | 23.9, 26.9, 26.0 | 26.0, 24.4, 23.3 | |

- **The target of 90% at three times the capacity is missed, already at twice the capacity** (about 4,250 a second): 79% of the best rate, against the release's 73%, and the ranges overlap.
- **Three times the capacity was not run.** A short ladder had picked 3,000 as the rate that can be carried, so the top rate was 9,000. That ladder (new build, 20 s, six side by side, one run each) carried 2,814, 3,552, 2,768, 2,268, 2,184 and 2,352 at 3,000, 4,500, 6,000, 7,500, 9,000 and 11,000.
- The rate of draining is not reported by `surge`. "Recovery" is the last wait over 3 s, and is noisy: it reads 7 to 16 s with no overload.
- With 2 cores the port has one thread. Larger validators were not tried.

| | 30d6a837 | 35c8b174 | Ratio of medians |
| --- | --- | --- | ---: |
| Flood: thousand receipts a second | 248, 231, 239 | 285, 253, 246 | 1.06 |
| A validator's µs for a receipt (bare: 17.1 to 18.0) | 29.9, 30.8, 29.6 | 25.2, 28.0, 29.4 | 0.94 |
| 99% paid, s | 8.72, 9.19, 8.91 | 7.44, 8.38, 8.54 | 0.94 |
| A validator's memory, GiB | 1.18, 1.26, 1.23 | 1.22, 1.20, 1.26 | 0.99 |
| Crowd: first byte at 95%, s (all were served) | 4.52, 4.50, 4.52 | 4.51, 4.54, 4.52 | 1.00 |
| A regular's new channel at 95%, s | 1.12, 1.11, 1.13 | 1.11, 1.13, 1.12 | 1.00 |
| A validator's cores | 1.86, 1.76, 1.82 | 1.82, 1.94, 1.86 | 1.02 |

The peak has not fallen; its gain of 6% is within the release's own range. The crowd's 60 s contain no epoch's end, so they say nothing of users' work waiting out the rush.

## Each change by itself, in `ending`

    tollgate-lab ending --validators 10 --witnesses 4 --multiple 0.3 --cores 0.75 --lead-s 62 --after-s 20 --validator-cpus THREE_CORES --out DIR

Each variant is a patch on 7245467d (the new lab on the old product), in a release build. Four ran side by side on the same kind of machine, each on 8 cores of which the validators shared 3.
Groups A and B took turns, three times each, and variants changed lanes each time. **All 24 runs were `RESULT exact`;** none was void.
One line of the lab was changed for all alike: relays start over 24 s more, not 2.4 (`validators_start_ms`: `relays * 2`, not `relays / 5`). See the last section.

| Group | Variant | 99% paid, s | Median | A validator's core-seconds | Thousand requests | Thousand handshakes | An opening's wait, 99%, s |
| --- | --- | --- | ---: | --- | --- | --- | --- |
| A | Old | 5.91, 6.40, 8.93 | 6.40 | 11.3, 11.9, 13.8 | 188, 194, 234 | 33, 35, 39 | 6.9, 7.8, 9.4 |
| A | Five last calls (4547ceb2) | 5.31, 5.38, 7.16 | 5.38 | 11.1, 11.2, 12.6 | 187, 189, 208 | 33, 33, 34 | 6.2, 6.4, 8.2 |
| B | Retry budget and quiet relays (4547ceb2..92e91a48) | 6.08, 3.57, 4.34 | 4.34 | 12.1, 10.0, 10.5 | 137, 121, 124 | 9.0, 3.9, 7.9 | 5.5, 3.4, 3.8 |
| A | No hurry while the pool is full (511ffd4f) | 6.04, 6.26, 8.00 | 6.26 | 11.6, 11.9, 13.0 | 195, 194, 218 | 32, 34, 36 | 6.9, 7.4, 7.8 |
| B | The port's threads, held questions (511ffd4f..4cb26581 without 39efec6a) | 8.48, 7.43, 6.38 | **7.43** | 13.6, 12.8, 12.0 | 240, 219, 201 | 34, 33, 32 | 7.9, 7.6, 6.6 |
| B | Users' work waits (39efec6a alone) | 6.34, 5.30, 5.77 | 5.77 | 11.9, 11.3, 11.3 | 181, 174, 174 | 34, 34, 33 | **9.6, 9.2, 9.3** |
| A | All (35c8b174) | 2.85, 3.26, 4.82 | **3.26** | 9.4, 9.7, 11.2 | 99, 110, 122 | 1.1, 0.4, 4.5 | 8.8, 9.0, 9.4 |
| B | All, with the fixes of halts 3 and 4 (4bd0e9bb) | 3.22, 2.83, 3.02 | **3.02** | 10.0, 9.5, 9.4 | 133, 118, 121 | 2.5, 0.7, 1.1 | 9.2, 8.9, 9.0 |

- **The old product's range is 3 s wide.** All four of group A were slow in its third turn. Only the two rows with everything lie wholly below that range.
- **Group A can be compared within each turn.** Against Old beside it, five last calls gained 0.60, 1.02 and 1.77 s, and claimed 9% fewer receipts. No hurry gained -0.13, 0.14 and 0.93, which is not shown to be a gain. All gained 3.06, 3.14 and 4.11.
- **Group B never ran beside Old,** so its figures are less sure. The budget gains about 2 s, and clearly cuts requests by a third and handshakes by three quarters.
- **The port apart shows no gain, and may cost 1 s.** It was the slowest of its group in every turn. It was built for halts, which were not run. "All without the port" was not run either.
- **Users' work waiting gains perhaps 0.6 s,** which is within the noise. With it 99% of openings take about 9 s, against 3.4 to 5.5 with the budget alone.
- **Ten validators are not 31.** Each has about 1.5 times the requests and half the receipts of `--multiple 0.6`. So this favours what cuts requests, and the pool's thresholds are reached less.

### Runs that chose the size

Old, side by side, one run each: `--cores` 0.5 was **`RESULT wrong`** (no relay was paid within the 20 s; none was short or over), 0.6 paid in 16.85 s, 0.75 in 5.68 and 0.9 in 3.71, all three exact. The first two had 2 cores for validators.

Before that, four runs of 35c8b174's unchanged lab with `--validators 10 --witnesses 4 --multiple 0.3 --lead-s 15` and `--cores` 0.35 to 0.7 **gave no result**: two ended with "the log stalled before the load began", and two were stopped at our limit of 100 s.
The guess is that 12,000 relays starting within about 14 s overload so small a committee. The longer lead and the slower start were tried only together.

## A halt in `ending`

    tollgate-lab ending --multiple 0.4 --validators 10 --witnesses 4 --cores 1.2 --halt-s 90 --lead-s 20 --after-s 100 --validator-cpus EIGHT_CORES --out DIR

This is one run each, side by side. Both credited every relay exactly.

| | Old (7245467d) | All (8f17c407) |
| --- | ---: | ---: |
| A validator's cores: in the 7 s before the halt; in its second half | 0.79; 1.00 | 0.75; 0.35 |
| Thousand requests in that half | 1,439 | 178 |
| 99% paid, s after healing | 30.5 | 14.8 |
