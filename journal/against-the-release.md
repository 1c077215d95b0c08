# The flood and the crowd, against the release

**Problem.** Settlement, the mempool and the mint were each timed against the commit before them, on busy machines. Nothing said what a user of e217baac gains from all of it.

We ran e217baac and 2ab81ff9 in turns, three times each, on a quiet machine of 32 virtual EPYC cores without IFMA. Four validators and the load shared it. No run broke a promise.

    tollgate-lab flood --channels 2000000 --relays 40000 --out flood
    tollgate-lab crowd --newcomers-per-s 1000 --regulars-per-s 200 --seconds 30 --warm-up-s 10 --out crowd

e217baac has no `--warm-up-s`.

| | e217baac | 2ab81ff9 | Ratio of medians |
| --- | --- | --- | ---: |
| Flood: receipts saved a second, in thousands | 182, 205, 208 | 241, 234, 242 | 1.17 |
| A validator's µs for a receipt; bare verification takes 17.2 to 18.0 | 37.2, 34.5, 34.0 | 30.2, 30.1, 28.7 | 0.87 |
| The longest wait for a payout, s | 11.7, 10.6, 10.5 | 8.9, 9.1, 8.9 | 0.84 |
| A validator's memory, GiB | 1.25, 1.26, 1.24 | 1.53, 1.49, 1.54 | **1.22** |
| Crowd: a validator's cores | 5.26, 5.29, 5.21 | 2.04, 2.03, 2.16 | 0.39 |
| Notes signed a second | 8,084, 7,982, 7,980 | 964, 966, 965 | 0.12 |
| A newcomer's first byte, 95%, s | 5.08, 5.21, 5.18 | 4.48, 4.46, 4.46 | 0.86 |
| A regular user's new channel, 95%, s | 4.72, 4.89, 4.83 | 1.10, 1.10, 1.10 | 0.23 |

- **The crowds are not the same load.** Each commit ran its own lab. The new one also deals passes and seals requests, which favours the old. Its regular users have had 10 s to buy their notes, which favours the new.
- **With four validators the flood gained little,** as expected: it was already at twice bare verification. The redesign was for 31, where that ratio had been 5.7.
- **The flood takes more memory.** We did not find out why.
- **A newcomer's wait is round trips,** not CPU: 5 newcomers a second also wait nearly 4 s. [The entry on crowds](crowds.md) counts them.

## Again, at 4155235a

That commit has [the changes to memory and to the settling block](whole-runs.md#memory). The commands and the kind of machine were the same. The host was contended in each side's second run.

| | e217baac | 4155235a | Ratio of medians |
| --- | --- | --- | ---: |
| Flood: receipts saved a second, in thousands | 197, 191, 205 | 242, 208, 255 | 1.23 |
| A validator's µs for a receipt; bare verification takes 17.2 to 17.9 | 35.0, 36.3, 34.6 | 28.7, 32.5, 28.3 | 0.82 |
| The longest wait for a payout, s | 10.8, 11.6, 10.6 | 8.9, 10.4, 8.5 | 0.82 |
| A validator's memory, GiB | 1.22, 1.26, 1.26 | 1.13, 1.23, 1.17 | 0.93 |
| Crowd: a validator's cores | 5.19, 5.34, 5.30 | 2.00, 2.05, 1.98 | 0.38 |
| A newcomer's first byte, 95%, s | 5.00, 5.70, 5.27 | 4.46, 4.49, 4.47 | 0.85 |
| A regular user's new channel, 95%, s | 4.59, 5.54, 4.94 | 1.11, 1.11, 1.10 | 0.22 |

The extra memory is gone.
