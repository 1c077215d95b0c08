# The closing runs

## The last runs

After the work on [overload](overload.md#the-second-round), [stalls](stalls.md), [catching up](catch-up.md) and [floods](floods.md). Scenarios are unchanged and at full size, none was void, and
none broke a promise. "Xeon" is one machine of 32 cores, mostly shared with builds and tests. Other machines were virtual, with 8 cores. `driftway:live` was not repeated.

| Run | Commit | Where | Result |
| --- | --- | --- | --- |
| `bad-night:live` | 172a880 | Xeon | Every target met: wait 10.5 s, catch-up 0.47, rejoin 0.13, goodput in the partition 1.003 |
| The same with [real power loss](live-lab.md#real-power-loss) | 1b737c7 | 14 smaller machines | Wait 4.6 s, catch-up 0.44, pay 1.000. No control |
| `busy-honest:live` | 8559c4d | 4, and 4 for the control | Every target met: scores 0.82 and 0.90, pay 0.998 and 0.977 at the first percentile, goodput 0.988 |
| `behind-walls:live` | 715de18 | 8 of the Xeon's cores | Every target met: first byte 3.1 s, recovery 6.7 s, relays behind NAT earning 0.973 |
| `cheaters:live` | 8559c4d | 3, and 3 for the control | **Missed** `cheater_score_ratio`: `favor_probes` 3.15. Other attacks at most 1.10, and paid at most 1.003 |
| `cheaters:full` | 1b737c7 | 5 | **Missed** the same: 3.10. Others at most 1.03; victims 0.974 |
| `driftway:full` | 8559c4d | 24 of the Xeon's cores | **Missed** the wait's 99th percentile: 6.3 s against 5. [The rest](earlier-performance.md#driftways-day-in-the-full-form) was met |
| The flood, four times | 48fc408, 172a880 | Xeon | 372,000-448,000 a second in 1.6 GiB. Its cost was **3.3**, 2.98, 3.0 and 2.9 times bare verification, against 3 |
| Against shadowsocks-rust, eight times | 48fc408, 172a880 | Xeon | Speed 1.00-1.34x and CPU 0.74-0.99x. The first byte **missed** in four: 0.89-1.32x |
| On a devnet: bytes moved, signed and paid; every page | 172a880 | Xeon | 24,003,000 moved and 24,003,903 paid; four roles' pages |
| On a devnet: validators killed, wiped and frozen | 172a880 | Xeon | Passed nine times, and **failed once** |

In that failure not every validator answered after the freeze. The shell that had started the run exited in those very seconds, and we then showed that it hangs up
whichever of its descendants are stopped at that moment. The run's logs were not kept, so this is an inference. We had first suspected the new allowance for connections, since all of a devnet's nodes share
one address, but eight devnets put through the same faults dropped none. Twenty-four more were stopped after a minute, once we had the cause.

The flood and the first byte both looked like regressions, until we ran the older build in turns with the new: [it did no better](earlier-performance.md).

## The runs before those

The scenarios at full size, unchanged, all with one binary built at d8cfcf5. Every machine was virtual, with 8 EPYC cores and no other work of
ours. They share their processors with other tenants: on the five that we sampled, from 1% to 19% of the time was stolen. Control runs had
machines of their own, and `tollgate-lab report` put the two together. Every run that we made is here.

One change of behaviour came after that commit and is not covered: 80113a0, in which a relay claims just before each new try at a halted ledger.
`bad-night` and `driftway` were run apart from these: see [final-check.md](final-check.md) and [earlier-performance.md](earlier-performance.md).

| Run | Machines | Violations | Not run, or void | Targets |
| --- | --- | --- | --- | --- |
| `busy-honest:live` | 2, and 2 for the control | 0 | **both void** | **missed** five of nine |
| `busy-honest:live`, again | 4, and 4 for the control | 0 | 0 | all met |
| `cheaters:live` | 3, and 3 for the control | 0 | 0 | **missed** `cheater_score_ratio`: 3.19, against at most 1.25 |
| `cheaters:full` | 5, control included | 0 | 0 | **missed** `cheater_score_ratio`: 3.10 |
| `behind-walls:live` | 1 | 0 | 0 | all met |
| The flood, three times | 5 | 0 | 0 | rate and memory met; cost **missed** in two |

## The cheaters

**The miss is `favor_probes`.** A relay that slows everyone but the probes keeps nearly its whole score, because it can tell probes from
users without fail (`probe_detection_auc` 1.000). It is still paid only for what it delivers. [covert-audits.md](covert-audits.md) has what we tried.
The full form now models what the live form showed, so it misses too. Every other attack is within the bound, `drop_and_pad` narrowly.

| Attack | Score over what it offers: live | full | Pay over bytes delivered: live | full |
| --- | --- | --- | --- | --- |
| `bait_and_switch` | 0.976 | 0.958 | 1.000 | 1.000 |
| `drop_and_pad` | 1.217 | 1.060 | 1.002 | 1.000 |
| `favor_probes` | 3.187 | 3.096 | 1.000 | 1.000 |
| `inflate_claim` | 0.945 | 0.930 | 1.000 | 1.000 |
| `self_deal` | 0.951 | 0.935 | 0.427 | 0.412 |
| `shared_link` | 0.910 | 0.916 | 0.638 | 0.949 |
| `wait_for_committee` | 0.897 | 0.930 | 1.000 | 1.000 |

## `busy-honest`

Two hosts had been enough for it before. This time one was behind 24% of the time, and one of the control's 15%, where over 5% voids a run. The
second host's users got as little as a third of what they asked for, and clients left a relay 12,109 times because it did not answer in time.
We do not know how much of that is slower machines and how much is a dearer system: we did not run both binaries on the same hosts.

Since a void run measures its hosts, we made one more, with the same binary and seed on twice as many, having decided beforehand to keep whatever
it gave. It was not void and met every target, and clients left a relay for not answering 277 times.

## The flood

`tollgate-lab flood --channels 2000000 --relays 40000`, with each of four validators and the load on a machine of its own. The first run had
other machines than the next two.

| Run | Saved a second | Validator µs a receipt | Bare verification, µs | Times bare | Memory, GiB | Longest payout wait, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 508,000 | 11.4 | 3.15 | **3.6** | 1.07 | 5.4 |
| 2 | 483,000 | 11.7 | 5.29 | 2.2 | 1.09 | 5.8 |
| 3 | 473,000 | 12.4 | 3.43 | **3.6** | 1.08 | 5.8 |
| Target | 200,000 | | | 3 | 4 | |

The second run is no real pass: its validators spent as much as in the others, and only the yardstick, timed on the load's machine, read slow.
Earlier runs of this layout, on other machines, cost 6.5-7.2 µs a receipt in 0.9 GiB. Here too we did not separate the machines from the code.

## Every measure

A target's bound follows the figure in brackets, and a miss is in bold.

| Measure | busy-honest, 2 hosts (void) | busy-honest, 4 hosts | cheaters, live | cheaters, full | behind-walls |
| --- | --- | --- | --- | --- | --- |
| `blocked_relay_user_recovery_p95_s` |  |  |  |  | 7.850 (≤ 10) |
| `carried_gbps` |  |  |  | 58.275 |  |
| `channels_opened` |  |  |  | 1,191,686 |  |
| `cheater_pay_ratio` |  |  | 0.871 (≤ 1.01) | 0.904 (≤ 1.01) |  |
| `cheater_score_ratio` |  |  | **3.187 (≤ 1.25)** | **3.096 (≤ 1.25)** |  |
| `demand_met_share` | 0.646 | 0.917 | 0.981 |  | 0.988 |
| `failed_transfer_share` | 0.004 | 0.000 | 0.000 |  | 0.001 |
| `footprint_growth` | 1.111 | 1.065 | 1.020 | 1.008 | 1.042 |
| `generator_late_share` |  |  |  | 0.000 |  |
| `goodput_mbps` | 392.882 | 558.119 | 484.284 |  | 138.182 |
| `goodput_share` | **0.712 (≥ 0.9)** | 1.000 (≥ 0.9) |  |  |  |
| `honest_pay_share` | **0.989 (≥ 0.99)** | 0.999 (≥ 0.99) | 0.999 (≥ 0.99) | 0.998 (≥ 0.99) | 1.007 (≥ 0.99) |
| `honest_pay_share_p1` | **0.842 (≥ 0.95)** | 0.997 (≥ 0.95) | 0.999 | 1.000 | 0.998 |
| `honest_score_p5` | **0.005 (≥ 0.7)** | 0.813 (≥ 0.7) | 0.890 | 0.871 | 0.652 |
| `honest_score_p50` | **0.694 (≥ 0.85)** | 0.905 (≥ 0.85) | 0.940 | 0.944 | 0.854 |
| `honest_score_top` | 0.951 (≤ 1.05) | 1.000 (≤ 1.05) | 0.960 | 0.992 | 0.956 |
| `host_behind_share` | 0.243 | 0.000 | 0.002 |  | 0.001 |
| `host_busy_share` | 0.867 | 0.683 | 0.720 |  | 0.860 |
| `nat_relay_earning_share` |  |  |  |  | 0.973 (≥ 0.9) |
| `new_relay_scored_p95_epochs` | 1.916 (≤ 3) | 1.916 (≤ 3) | 1.946 | 1.920 | 1.863 |
| `new_user_first_byte_p95_s` |  |  |  |  | 4.009 (≤ 5) |
| `payout_wait_max_s` | 3.281 | 2.232 | 2.180 | 2.961 | 2.259 |
| `payout_wait_p99_s` | 3.218 | 2.119 | 2.165 | 2.581 | 2.246 |
| `probe_detection_auc` | 1.000 | 1.000 | 1.000 |  | 1.000 |
| `probe_detection_auc_destination` | 0.511 | 0.522 | 0.498 |  | 0.793 |
| `probe_detection_auc_flow_shape` | 0.994 | 0.996 | 0.998 |  | 0.988 |
| `probe_detection_auc_payer_history` | 0.674 | 0.852 | 0.924 |  | 0.847 |
| `probe_detection_auc_source_address` | 1.000 | 1.000 | 1.000 |  | 1.000 |
| `probe_detection_auc_time_in_epoch` | 0.553 | 0.619 | 0.688 |  | 0.550 |
| `probe_link_seconds` | 3.322 (≤ 12) | 4.798 (≤ 12) | 5.025 (≤ 12) | 4.895 (≤ 12) | 4.955 |
| `receipts_per_s` |  |  |  | 10,504 |  |
| `relay_rss_gib` | 0.050 | 0.046 | 0.061 |  | 0.057 |
| `ring_net_gain` |  |  | -2,481,272,456 (≤ 0) | -1,565,785,962,545 (≤ 0) |  |
| `scored_share` | 0.998 (≥ 0.97) | 1.000 (≥ 0.97) | 1.000 (≥ 0.95) | 1.000 (≥ 0.95) | 1.000 |
| `transfer_stall_p50_s` | 0.713 | 0.280 | 0.229 |  | 0.430 |
| `transfer_stall_p99_s` | 15.010 | 1.599 | 1.145 |  | 4.007 |
| `unexplained_deaths` | 0.000 | 0.000 | 0.000 |  | 0.000 |
| `unpaid_to_cheating_users_share` |  |  | 0.001 (≤ 0.005) | 0.003 (≤ 0.005) |  |
| `validator_cores` |  |  |  | 2.226 |  |
| `validator_rss_gib` | 0.334 | 0.279 | 0.322 | 0.707 | 0.193 |
| `victim_score_share` |  |  | 0.991 (≥ 0.92) | 0.990 (≥ 0.92) |  |

- `goodput_share` compares two runs with other keys and other choices of relay, so it can pass 1.
- `honest_pay_share` can pass 1 where there are two hops, since the first also carries the second's TLS.
- `behind-walls` has not been steady: earlier builds missed its recovery target (up to 17.9 s) and its first-byte target (up to 8.4 s).
  This is one run, on a host that was 86% busy.

## The earlier runs, for comparison

At ce14b85, on other machines of the same size, with no violation and none void. Only `cheaters:live` missed a target.

| Run | Main figures |
| --- | --- |
| `busy-honest:live`, 2 hosts 68% busy | 557 Mbps, 1.005 of the control's; pay 0.999, first percentile 0.985; scores 0.809, 0.894 and 1.000 (p5, median, top); 7.7 link-seconds of probes |
| `cheaters:live` | `favor_probes` **3.11**, `drop_and_pad` 1.18; pay ratio 0.843; victims 0.991; 8.7 link-seconds |
| `cheaters:full` | `favor_probes` 1.21, on a model that wrongly assumed that audits go unrecognised; pay ratio 0.916; 1.21 GiB a validator |
| `bad-night:live`, 1 host 53% busy | wait 5.1 s, catch-up 0.64, rejoin 0.11, pay 1.000 |
| `behind-walls:live`, 1 host 78% busy | first byte 2.9 s, recovery 7.2 s, relays behind NAT earning 0.973; scores' p5 0.749 |

Just after, at e450956 on one machine of 32 Xeon cores, `bad-night` and `behind-walls` (3.3 s, 8.9 s) met every target again. The flood there saved
292,584 receipts a second and **missed** its cost, at 3.1 times bare verification.

## Afterwards, on one machine of 32 Xeon cores

At 6d5e753, which has every change of behaviour, unless it says otherwise. Every run is here.

| Run | Result |
| --- | --- |
| `bad-night:live`, with its control, beside the test suite | Every target met and no violation: wait 6.4 s, catch-up 0.63, goodput in the partition 1.006. This does not undo [the run that lost a channel](final-check.md) |
| `driftway:full`, at 290da0d | Every target met: [figures](earlier-performance.md#driftways-day-in-the-full-form) |
| The flood, three times | Met each time: 464,000-486,000 a second, 2.1-2.7 times bare verification, 1.5 GiB |
| Against shadowsocks-rust, three times | Met each time, once with nothing to spare: speed 1.16-1.45x, CPU 0.72-0.83x, first byte 0.92-1.00x |
| On a devnet at 982ac89: bytes moved, signed and paid; four crashes; every page | All right |

Two tests failed on the way, both by their own fault. One took a port that it had only seen to be free. The other halted the ledger for 1.7 s, all of it
inside the pause in which a relay asks nothing, and passed only when the relay had started too late to pause. Its halt is now longer (6d5e753). A second
reader checked that: it failed 36 times in 36 without the code that it guards, and never with it.
