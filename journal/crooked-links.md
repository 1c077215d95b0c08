# Attackers with a link instead of code, and what a false score earns

## The problem

Our own attackers all changed the relay's code, and none scored over 1.22 but the one that favours probes. Outsiders left the relay alone, changed
its *link*, and scored up to 7.3 times what it sustained. The lab could not act that out. Nor could it say what a false score is worth.

## Is each attacker strong enough?

An attacker that loses proves nothing until it has been seen to win. So `scenarios/crooked-links.toml` was first run against the earlier design, which
had only short probes. Figures are a group's score over its links, in its worst epoch, from one run each.

| Attacker | Short probes only; links of 5 to 20 Mbps | The same; idle links of 5 Mbps | With long pulls of 5 s |
| --- | ---: | ---: | ---: |
| `hold_back` | 0.98 | **2.92** | 0.24 |
| `burst_link`, a bucket of 3 s | 1.60 | 1.48 | 1.48 |
| `shared_link`, adjacent addresses (measured by /24 in all three) | 0.29 | 0.35 | 0.85 |

- `hold_back` looked broken in the first column. On slow, idle links it matches the 2.87 that outsiders got. We think that a faster relay's probe
  outgrew one credit window, and so came in several lumps with the waits between them inside the timing.
- `burst_link` claims only what suits a long pull, so the first two columns understate what it could have got there. Its gain is `1 + bucket / pull` less
  headers, so 3 s against pulls of 5 s stands for 20 s in ten-minute epochs. [That is a miss](#the-bucket-of-3-s-is-a-miss).
- We did not build the variant that withholds single TCP segments before the link. Outsiders got 1.39 from it, against 2.87 from the forwarder.

## The bucket of 3 s is a miss

When the bucket read 1.48, against a target of 1.35, we halved it. That hid the miss, so the scenario has its bucket of 3 s again, and fails that one target.

| One run each | Bucket over pull | Score over link | What the false score earned |
| --- | ---: | ---: | ---: |
| The scenario, with pulls of 5 s | 0.6 | **1.44** | 1.00 times the truthful twin's pay |
| `--set live.epoch_s=90 --epochs 5`, with pulls of 7.5 s | 0.4 | **1.352** | |

No way of reading a pull can mend it. For `T` seconds, a link of rate `r` with a bucket of `b` seconds can send exactly what an honest link of `r (1 + b / T)` sends, and the honest one must get its score.
Only a longer pull tells them apart. The second row is the longest that the scenario's epochs allow, an eighth, and it still misses. In ten-minute epochs a bucket of 20 s needs pulls of over 50 s in place of 34.
That is half as much again for every pull, when far probers are already [over the budget](sustained-scores.md#what-it-reads-now), and a deeper bucket would miss as before. So we left the pulls alone.

`--tune params.pull_ms=7500` reads 0.95, and proves nothing: the attacker still chooses its claim for 5 s.

## The truthful control

The calm control gives each cheat its whole link and has it serve users with it, so a relay that throttles them would look as if cheating had cost it.
The question is whether lying beats being an honest relay *of the size that it offers*. So the truthful control shrinks each cheat's link to its mean
offer, and splits a shared link among its identities. Groups of two or three relays are noisy: a few heavy users decide their pay.

## Wrong first guesses

- **The idle prober seemed to earn 25 MB in seven epochs.** We had read its balance, which received the refunded opening fees of channels that it had
  bought with other money. Pay goes into the bond.
- **The longest wait in a partition of 3.2 epochs came out as 0.1 epochs.** An outage stretches the ledger's epoch, and the wait was counted from its late
  end. `exempt_wait_max_epochs` now counts from when it was due to end.

Transfers that a session's end cuts short are often the slowest, so transfer times keep them as lower bounds, by the Kaplan-Meier estimator.
