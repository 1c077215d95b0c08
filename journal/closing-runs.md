# The closing runs

The scenarios at full size, unchanged, once each, all with one binary built at ce14b85. Every machine was virtual, with 8 cores and
nothing else to do. Control runs had machines of their own, and `tollgate-lab report` put the two together. Changes after that commit
are not covered here.

| Run | Machines | Violations | Not run, or void | Targets |
| --- | --- | --- | --- | --- |
| `busy-honest:live` | 2, and 2 for the control | 0 | 0 | all met |
| `cheaters:live` | 3, and 3 for the control | 0 | 0 | **missed** `cheater_score_ratio`: 3.11, against at most 1.25 |
| `cheaters:full` | 5, control included | 0 | 0 | all met |
| `bad-night:live` | 1, and 1 for the control | 0 | 0 | all met |
| `behind-walls:live` | 1 | 0 | 0 | all met |

**The miss is `favor_probes`.** A relay that slows everyone but the probes keeps nearly its whole score, because it can tell probes from
users without fail (`probe_detection_auc` 1.000). It is still paid only for what it delivers. Every other attack is within the bound. The full
form's figure for the same attack is no evidence against this: its link model assumes that audits go unrecognised, and the live form shows that they do not.

| Attack | Score over what it offers: live | full | Pay over bytes delivered: live | full |
| --- | --- | --- | --- | --- |
| `bait_and_switch` | 0.972 | 0.954 | 1.000 | 1.000 |
| `drop_and_pad` | 1.180 | 0.978 | 1.000 | 1.000 |
| `favor_probes` | 3.109 | 1.212 | 1.000 | 1.000 |
| `inflate_claim` | 0.950 | 0.854 | 1.000 | 1.000 |
| `self_deal` | 0.931 | 0.936 | 0.390 | 0.481 |
| `shared_link` | 0.838 | 0.917 | 0.691 | 0.957 |
| `wait_for_committee` | 0.869 | 0.929 | 1.000 | 1.000 |

## Every measure

A target's bound follows the figure in brackets.

| Measure | busy-honest, live | cheaters, live | cheaters, full | bad-night, live | behind-walls, live |
| --- | --- | --- | --- | --- | --- |
| `blocked_relay_user_recovery_p95_s` |  |  |  |  | 7.212 (≤ 10) |
| `carried_gbps` |  |  | 59.350 |  |  |
| `catch_up_epochs` |  |  |  | 0.644 (≤ 1) |  |
| `channels_opened` |  |  | 1,346,871 |  |  |
| `cheater_pay_ratio` |  | 0.843 (≤ 1.01) | 0.916 (≤ 1.01) | 1.000 |  |
| `cheater_score_ratio` |  | **3.109 (≤ 1.25)** | 1.212 (≤ 1.25) | 0.861 |  |
| `demand_met_share` | 0.915 | 0.972 |  | 1.005 | 0.972 |
| `failed_transfer_share` | 0.000 | 0.000 |  | 0.000 | 0.004 |
| `footprint_growth` | 1.088 | 1.070 | 1.246 | 1.027 | 1.104 |
| `generator_late_share` |  |  | 0.000 |  |  |
| `goodput_mbps` | 556.938 | 479.442 |  | 193.386 | 135.873 |
| `goodput_share` | 1.005 (≥ 0.9) |  |  |  |  |
| `honest_pay_share` | 0.999 (≥ 0.99) | 0.999 (≥ 0.99) | 1.000 (≥ 0.99) | 1.000 (≥ 0.98) | 1.007 (≥ 0.99) |
| `honest_pay_share_p1` | 0.985 (≥ 0.95) | 1.000 | 1.000 | 0.999 | 0.999 |
| `honest_score_p5` | 0.809 (≥ 0.7) | 0.875 | 0.871 | 0.768 | 0.749 |
| `honest_score_p50` | 0.894 (≥ 0.85) | 0.921 | 0.944 | 0.855 | 0.859 |
| `honest_score_top` | 1.000 (≤ 1.05) | 0.959 | 0.993 | 0.941 | 0.951 |
| `host_behind_share` | 0.000 | 0.000 |  | 0.003 | 0.000 |
| `host_busy_share` | 0.677 | 0.655 |  | 0.525 | 0.776 |
| `nat_relay_earning_share` |  |  |  |  | 0.973 (≥ 0.9) |
| `new_relay_scored_p95_epochs` | 1.916 (≤ 3) | 1.946 | 1.920 |  | 1.863 |
| `new_user_first_byte_p95_s` |  |  |  |  | 2.913 (≤ 5) |
| `node_rejoin_epochs` |  |  |  | 0.112 (≤ 1) |  |
| `partition_goodput_share` |  |  |  | 1.005 (≥ 0.95) |  |
| `partition_goodput_share_all_users` |  |  |  | 1.005 |  |
| `payout_wait_max_s` | 62.051 | 2.117 | 2.953 | 5.099 (≤ 30) | 2.102 |
| `payout_wait_p99_s` | 62.047 | 2.099 | 2.884 | 5.067 | 2.100 |
| `probe_detection_auc` | 1.000 | 1.000 |  | 1.000 | 1.000 |
| `probe_detection_auc_destination` | 0.538 | 0.497 |  | 0.552 | 0.802 |
| `probe_detection_auc_flow_shape` | 0.997 | 0.995 |  | 0.968 | 0.985 |
| `probe_detection_auc_payer_history` | 0.822 | 0.910 |  | 0.742 | 0.840 |
| `probe_detection_auc_source_address` | 1.000 | 1.000 |  | 1.000 | 1.000 |
| `probe_detection_auc_time_in_epoch` | 0.605 | 0.657 |  | 0.596 | 0.571 |
| `probe_link_seconds` | 7.703 (≤ 12) | 8.714 (≤ 12) | 8.511 (≤ 12) | 6.203 | 8.569 |
| `receipts_per_s` |  |  | 10,860 |  |  |
| `relay_rss_gib` | 0.040 | 0.074 |  | 0.036 | 0.056 |
| `ring_net_gain` |  | -2,541,535,507 (≤ 0) | -1,375,634,367,356 (≤ 0) |  |  |
| `scored_share` | 1.000 (≥ 0.97) | 1.000 (≥ 0.95) | 0.999 (≥ 0.95) | 1.000 | 1.000 |
| `transfer_stall_p50_s` | 0.286 | 0.232 |  | 0.245 | 0.393 |
| `transfer_stall_p99_s` | 1.650 | 1.176 |  | 2.300 | 4.329 |
| `unexplained_deaths` | 0.000 | 0.000 |  | 0.000 | 0.000 |
| `unpaid_to_cheating_users_share` |  | 0.001 (≤ 0.005) | 0.002 (≤ 0.005) |  |  |
| `validator_cores` |  |  | 1.720 |  |  |
| `validator_rss_gib` | 0.313 | 0.353 | 1.209 | 0.301 | 0.194 |
| `victim_score_share` |  | 0.991 (≥ 0.92) | 0.992 (≥ 0.92) |  |  |

- The 62 s payout waits in `busy-honest` were the lab's clocks: all were on the second host, for receipts stamped at most 17 ms before an
  epoch's end ([live-lab.md](live-lab.md)). That scenario sets no target for them.
- `goodput_share` and `partition_goodput_share` can pass 1, since a control is another run, with other keys and other choices of relay.
- `honest_pay_share` can pass 1 where there are two hops, since the first also carries the second's TLS.
- `behind-walls` has not been steady: earlier builds missed its recovery target (up to 17.9 s) and its first-byte target (up to 8.4 s).
  This is one run.
- `driftway` was not run on this binary. Its one live run, which was void and broke promise 5, is in
  [docs/performance.md](../docs/performance.md).

## Once more, after the last fix

One fix came after ce14b85 (e450956, in the client). These ran with it, on one machine of 32 Xeon cores. `busy-honest`, `cheaters`,
`driftway` and `siege` were not run again.

| Check | Result |
| --- | --- |
| The main job, through curl | 24,003,000 bytes moved, 24,003,903 signed and paid; best score 49.9 of 50 Mbps |
| Validators killed, wiped and frozen | Four faults; 1,732 reads and six epochs agree |
| Pages and metrics | All four roles |
| `bad-night:live` | Every target, and no violation: wait 6.0 s, catch-up 0.71, rejoin 0.26, pay 1.000. The paused validator died of a SIGHUP, which we did not trace |
| `behind-walls:live` | Every target, and no violation: first byte 3.3 s, recovery 8.9 s. The fifth percentile of scores was only 0.37, while tests shared the machine |
| Against shadowsocks-rust, three runs | **Missed** in each: speed 0.97, 0.89, 0.93; CPU 1.02, 0.95, 1.12; first byte 1.12, 1.00, 1.01 |
| The flood | **Missed**: 292,584 receipts a second in 0.9 GiB, but at 3.1 times bare verification, against 3. The longest payout wait was 32 s |
