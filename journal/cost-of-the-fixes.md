# What the bug fixes cost in speed

**A relay became about a fifth slower on loopback. The flood did not change.** Nothing was tuned, and the loss has not been traced to any one fix.

We timed 45186bb, from before [the fixes](README.md#bugs), and 7947c83 in turns, three times each. The machine had 32 virtual AMD EPYC cores without IFMA, and ran nothing else.

| What | Before | After |
| --- | --- | --- |
| One download of 1 GB through a relay, in MB/s | 613, 827, 858 | 593, 643, 659 |
| The relay's CPU for it, in seconds | 1.60, 1.20, 1.16 | 1.58, 1.49, 1.48 |
| Time to a first byte, in ms | 2.13, 1.83, 1.86 | 2.11, 1.79, 1.77 |
| The flood: thousands of receipts saved a second | 161, 189, 198 | 189, 216, 196 |
| A validator's CPU for a receipt, over bare verification | 2.2, 2.1, 2.0 | 1.6, 1.9, 2.0 |

The host was busy during the first pair of runs, and there the two relays were level. So the ranges overlap, but both quiet pairs put the speed at 0.77 to 0.78 of what it was, and the CPU at 1.24 to 1.28.

Each figure of the relay is the median of five downloads with curl, through `tollgate devnet --relays 1 --probers 0 --relay-mbps 100000`. The flood is `tollgate-lab flood --channels 2000000 --relays 40000`.
