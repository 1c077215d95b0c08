# Eight live scenarios, at full size

Probing, the scheduler and the choice of paths had all changed since most of these last ran. Someone who wrote none of that code ran the scenario files unchanged, and held each report to its targets.

**No run broke a promise. Four targets were missed: three in `stampede`, and one in `cheaters`.** Two runs were void, so `far-and-slow` and one measure of `cheaters` have no figure that counts. No other was run twice.

## Misses

| Scenario | Measure | Figure | Target | Before |
| --- | --- | ---: | ---: | --- |
| `stampede` | `link_use_share` | **0.681** | at least 0.8 | [0.66](full-links.md) |
| `stampede` | `honest_pay_share_p1` | **0.944** | at least 0.95 | [0.989](crowded-links.md#measured) |
| `stampede` | `honest_score_p5` | **0.6999** | at least 0.7 | 0.71 |
| `cheaters` | `cheater_score_ratio` | **3.06** | at most 1.25 | [3.2](sustained-scores.md) |

- **Pay in `stampede`.** With under 100 relays the first percentile is the worst relay. That one joined in the last two epochs, delivered 25.3 MB, and had receipts saved for 23.9 MB, all of which were paid.
  The next worst had 0.978. The other 1.4 MB was most likely owed by users who vanished, as 4 in 5 do here: each leaves what it had not yet signed for, up to a credit window.
  Two later runs at 0.14 of the size and 6 epochs, both void on a busy machine, differed only in that. With it, 7 of 8 relays lacked receipts for 0.2 to 1.4 MB, and 0.6% in all. Without it, 0.2% more was signed than delivered.
  One relay then still lacked 2.7 MB while 6 others had too much. The lab credits an upload to the first hop that it began on, which would explain that; we did not confirm it.
- **The score in `cheaters`** is that of `favor_probes`, which [no probe can bound](../docs/threat-model.md#probes-can-be-recognised). `drop_and_pad` had 1.15, and the other kinds at most 0.98.

Two figures have no target in their scenario, and are bad:

- In `stampede` one payout came an epoch late, after **82 s**, against 2.7 s at the 99th percentile. The relay has 5 Mbps and five times the usual share of users, and its score had fallen to 0.48 of its link. We did not trace it.
- In `market` the cheats' scores are **2.89** times what they offer by favouring probes, and **2.51** times with five identities in five prefixes on one link. Those scores earned them 1.05 and 1.02 times what the truth did.

## Targets met

| Scenario | Measure | Figure | Target |
| --- | --- | ---: | --- |
| `market` | `cheater_gain` | 1.049 | at most 1.25 |
| | `ring_traffic_ratio` | 0.977 | at most 1.25 |
| | `transfer_time_ratio` | 0.999 | at most 1.15 |
| | `honest_pay_share` | 0.999 | at least 0.99 |
| `stampede` | `honest_pay_share` | 1.000 | at least 0.99 |
| | `new_user_first_byte_p95_s` | 8.8 | at most 10 |
| | `blocked_relay_user_recovery_p95_s` | 4.7 | at most 10 |
| `long-split` | `catch_up_epochs` | 0.35 | at most 1 |
| | `honest_pay_share` | 0.999 | at least 0.99 |
| `behind-walls` | `nat_relay_earning_share` | 0.973 | at least 0.9 |
| | `new_user_first_byte_p95_s` | 3.3 | at most 5 |
| | `blocked_relay_user_recovery_p95_s` | 3.6 | at most 10 |
| | `honest_pay_share` | 1.003 | at least 0.99 |
| `bad-night` | `payout_wait_max_s` | 4.6 | at most 30 |
| | `catch_up_epochs` | 0.51 | at most 1 |
| | `node_rejoin_epochs` | 0.35 | at most 1 |
| | `partition_goodput_share` | 0.998 | at least 0.95 |
| | `honest_pay_share` | 1.000 | at least 0.98 |
| `busy-honest` | `honest_pay_share` | 0.998 | at least 0.99 |
| | `honest_pay_share_p1` | 0.997 | at least 0.95 |
| | `honest_score_p5` | 0.860 | at least 0.7 |
| | `honest_score_p50` | 0.915 | at least 0.85 |
| | `honest_score_top` | 1.000 | at most 1.05 |
| | `scored_share` | 1.000 | at least 0.97 |
| | `new_relay_scored_p95_epochs` | 2.3 | at most 3 |
| | `probe_link_seconds` | 2.3 | at most 12 |
| | `goodput_share` | 0.998 | at least 0.9 |
| `cheaters` | `cheater_pay_ratio` | 0.891 | at most 1.01 |
| | `ring_net_gain` | -2.5 billion | at most 0 |
| | `honest_pay_share` | 0.998 | at least 0.99 |
| | `scored_share` | 1.000 | at least 0.95 |
| | `probe_link_seconds` | 2.5 | at most 12 |
| | `unpaid_to_cheating_users_share` | 0.001 | at most 0.005 |

## Commits and machines

Every host was a virtual machine with 8 AMD EPYC cores and 32 GiB, and ran nothing else of ours. Their speeds differ.

| Scenario | Commit | Hosts | Hosts for controls | Busiest host of the main run |
| --- | --- | ---: | --- | ---: |
| `market` | cda5669 | 3 | 3 for `calm`, 3 for `truthful` | 72% |
| `stampede` | cda5669 | 6 | | 61% |
| `long-split` | cda5669 | 3 | | 61% |
| `behind-walls` | cda5669 | 2 | | 50% |
| `bad-night` | cda5669 | 1 | 1 for `calm` | 57% |
| `busy-honest` | 5580f90 | 4 | 4 for `unprobed` | 46% |
| `cheaters` | 5580f90 | 4 | 5 for `calm` | 52% |
| `far-and-slow` | 5580f90 | 4 | | Void |

The first five ran before later changes to the download window, TLS records, vouching and the roster's rule for newcomers. None ran with the last change to vouching, 4182ba4.

A run and its controls were made at the same time: the run with `--no-control`, and each control with `--control calm` or the like on hosts of its own. `tollgate-lab report` then joined their folders. So `market` took 20 minutes, and not an hour.

## The void runs

Both had hosts that lost 15 to 26% of their processor time to other virtual machines. Their repeats were lost with the machine that held the results.

| Run | Why it was void | What it read |
| --- | --- | --- |
| The `calm` control of `cheaters`, on 4 hosts | A host was behind 32% of the time | `victim_score_share` 1.40. The main run was sound. |
| `far-and-slow`, on 4 hosts | A host was behind 16% of the time | Scores 0.834, 0.904 and 0.987, pay 0.999, all scored, 5.3 link-seconds: within every target |
