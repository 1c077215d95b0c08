# The last check of the promises

We listed afresh what the design, the README and the guides promise, [made the checker stricter](checker.md#what-a-second-reading-found) where it could not see a breach,
recorded what clients sent and got back while nodes failed under load, and held the record to each promise.

    sudo target/release/tollgate-lab run scenarios/siege.toml --form live --no-control --out /tmp/siege

**No money was lost, doubled or made, and promises 1 to 4 held in all 53 runs. Promise 5 and the catch-up target did not come through clean.** Overloaded relays behind NAT still
lose users, `corners` and one `siege` in four each lost a channel, `hard-ledger` took over an epoch to catch up in both forms, and overloaded relays are paid late. No scenario's limits, timing or seed were changed to get a pass.

Most runs were of 8807446. Two fixes to the program came after it: to the validator's public port (in 2694ae3), and to how a client judges a first hop (48fc408).
`siege`, `every-event` and `corners` were repeated on the last. The check then led to one more fix, 172a880, and [was repeated after it](#after-the-last-fix).

## Promise by promise

| Promise | Result |
| --- | --- |
| 1. No saved receipt is lost or counted twice | Held, through power cuts of every validator, clocks in 1970, and old, wiped, garbled, slow and full disks |
| No refund overtakes a receipt | Held, also with channels that expire in four epochs. Newly checked |
| Pay is held only for want of cap, and is not burned early | Held. Newly checked |
| 2. Nobody is paid more than was signed | Held. None of over 12,000 tricks worked |
| 3. A settled epoch is the same for everyone | Held, against over 1,000 double votes and 1,100 false payouts. No epoch was short |
| 4. No score without a majority | Held. None was over its claim, or rose on one committee's word |
| 5. Funded channels work in a partition | Held under overload at open relays, and in `every-event`, `long-dark` and `walled-split`. **Broken** by overload behind NAT, once in `corners` and once in `siege` |
| Money is conserved; no honest stake is lost | Held |
| Being probed and self-dealing earn nothing | Held: the ring gained 0 in `lost-seats`, and lost money wherever it dealt with itself |
| Anyone can check the books | A new reader verified every epoch then settled, in each scenario that has one |
| A damaged node answers within an epoch | Held, and no node died unexplained |
| The backlog is paid within an epoch of healing | **Missed** in `hard-ledger`. Elsewhere at most 0.94 |
| Honest relays are paid in full | 0.98 or more, **except** under overload, where as little as 0.89 had been paid when the run ended |
| A validator's memory levels off | `long-day` at a fifth of its size grew 2.7% over the last four of twenty epochs. The false alarm about dust did not come back |
| No user's address or destination is logged | None in some 3,500 lines of nodes' logs, 1,100 of them at the default level |

What a relay's crash loses was not worked out again: the check before found at most 0.62 s of its link, or 4.9 s with a damaged disk. Privacy from relays, the censor's costs, founding and the
pages are not things that a fault run shows, and rest on [their tests](../docs/promises.md). A score that cannot be inflated is promised too, and is [missed](../docs/threat-model.md).

## Every run

Each had 4 or 8 cores. Catch-up and rejoin are in epochs, and should be at most 1. Other seeds are given with `--set seed=N`. A random scenario is eight faults and
two or three adversaries drawn by lot, with 4 to 7 validators; those and the two others without a name were not kept. None had a control, so none gives `partition_goodput_share`.

| Scenario | Build | Honest pay | Catch-up | Rejoin | The checker |
| --- | --- | ---: | ---: | ---: | --- |
| `siege` | 8807446 | 0.998 | 0.73 | 0.33 | Nothing |
| `siege`, seed 71 | 8807446 | 0.999 | 0.71 | 0.28 | Nothing |
| `siege` | 2694ae3 | 0.998 | 0.77 | 0.28 | **Promise 5: 1 channel** |
| `siege` | 48fc408 | 0.998 | 0.72 | 0.30 | Nothing |
| `every-event` | 8807446 | 0.989 | 0.62 | 0.09 | Nothing |
| `every-event`, seed 78 | 8807446 | 0.986 | 0.64 | 0.07 | Nothing |
| `every-event` | 48fc408 | 0.990 | 0.62 | 0.09 | Nothing |
| `epoch-edges` | 8807446 | 0.999 | 0.80 | 0.21 | Nothing |
| `epoch-edges`, seed 73 | 8807446 | 0.999 | 0.78 | 0.35 | Nothing |
| `bad-disks` | 8807446 | 0.995 | 0.71 | 0.25 | Nothing |
| `bad-disks`, seed 72 | 8807446 | 0.993 | 0.69 | 0.23 | Nothing |
| `hard-ledger` | 8807446 | 0.999 | **1.14** | 0.24 | Nothing |
| `hard-ledger`, full form | 8807446 | 0.998 | **2.15** | 0.38 | Nothing |
| `hard-ledger`, full form | 48fc408 | 0.998 | **1.19** | 0.20 | Nothing |
| `long-dark` | 8807446 | 0.999 | 0.91 | 0.22 | Nothing |
| `long-dark`, seed 79 | 8807446 | 0.998 | 0.84 | 0.12 | Nothing |
| `lost-seats` | 8807446 | 1.000 | 0.00 | 0.01 | Nothing |
| `corners`, **void** | 8559c4d | 1.009 | 0.55 | 0.10 | Nothing |
| `corners` | 8807446 | 1.011 | 0.55 | 0.07 | **Promise 5: 1 channel** |
| `corners` | 48fc408 | 1.005 | 0.55 | 0.10 | Nothing |
| `corners`, seed 81 | 48fc408 | 1.011 | 0.55 | 0.07 | Nothing |
| `corners`, seed 82 | 48fc408 | 1.004 | 0.00 | 0.07 | Nothing |
| `corners`, full form | 8559c4d | 0.998 | 0.84 | 0.09 | Nothing |
| `corners`, full form | 8807446 | 0.998 | 0.84 | 0.05 | Nothing |
| `thieves` | 8807446 | 1.000 | | | Nothing |
| `aftershocks` | 8807446 | 1.000 | 0.83 | 0.20 | Nothing |
| `stutter` | 8807446 | 1.000 | 0.77 | | Nothing |
| `limping` | 8807446 | 1.000 | 0.69 | 0.15 | Nothing |
| `limping`, full form | 8807446 | 1.000 | 0.58 | 0.55 | Nothing |
| `cheats-in-the-dark` | 8807446 | 1.000 | 0.38 | 0.00 | Nothing |
| `cheats-in-the-dark`, full form | 8807446 | 1.000 | 0.41 | 0.00 | Nothing |
| `walled-split`, **void** | 8559c4d | 1.007 | 0.49 | 0.00 | Nothing |
| `walled-split` | 8807446 | 1.007 | 0.46 | 0.00 | Nothing |
| `moves` | 8807446 | 0.999 | 0.59 | 0.00 | Nothing |
| `long-day`, full form at a fifth | 8807446 | 0.996 | | | Nothing |
| Restarts and clock jumps with no ledger | 8807446 | 0.998 | 0.74 | 0.01 | Nothing |
| A long partition, with channels of 4 epochs | 8807446 | 0.999 | 0.71 | 0.00 | Nothing |
| Random, seed 122 | 8807446 | 0.998 | 0.87 | 0.24 | A false alarm |
| Random, seed 127 | 8807446 | 0.990 | 0.94 | 0.03 | Nothing |
| Random, seed 129 | 8807446 | 1.000 | 0.63 | 0.15 | Nothing |
| Random, seed 132 | 8807446 | 1.000 | 0.51 | 0.19 | Nothing |
| Random, seed 133 | 8807446 | 1.000 | 0.26 | 0.18 | Nothing |
| Random, seed 137 | 8807446 | 0.996 | 0.51 | 0.00 | Nothing |
| Random, seed 122 | 2694ae3 | 0.999 | 0.77 | 0.23 | Nothing |
| `overload` | 8807446 | **0.894** | 0.12 | 0.08 | Nothing |
| `overload`, seed 76 | 8807446 | **0.954** | 0.13 | 0.11 | Nothing |
| `crush` | 8807446 | 0.997 | 0.72 | 0.20 | Nothing |
| `crush`, seed 75 | 8807446 | 0.982 | 0.72 | 0.15 | Nothing |
| `collapse` | 8807446 | **0.939** | 0.31 | 0.11 | Nothing |
| `collapse`, seed 74 | 8807446 | 0.983 | 0.13 | 0.32 | Nothing |
| `collapse`, seed 77 | 8807446 | **0.930** | 0.12 | 0.08 | Nothing |
| `collapse`, every relay behind NAT | 8807446 | | 0.00 | 0.30 | Nothing, but nothing was carried |
| `collapse`, NAT drawn for half | 2694ae3 | 1.000 | 0.12 | 0.07 | **Promise 5: 8 channels** |

`stutter` restarts no node, so its target for rejoining was listed as not run. Pay is up to 1.1% over what was delivered in the two worlds with second hops, which we did not look into.
The void runs probably shared their cores with a compiler, as did some of the valid ones. `bad-night` was run apart from these, [on separate machines with real power loss](live-lab.md). One siege's record holds
about 245,000 acknowledgements, 30,000 reads of 5,500 channels, 7,600 notes and 97,000 reads of accounts.

## What did not hold

**An overloaded relay behind NAT still loses users.** With every link at a tenth, they gave up after 7 to 32 s of silence, or could not punch a new hole. With open relays nobody did.
Clients have become more patient, which by itself would hide cut-offs from the checker, so we also compared what users got, with one run from before [that work](overload.md#the-second-round):

| | Channels cut off | Transfers that failed | Stall, 99th percentile | Demand met |
| --- | ---: | ---: | ---: | ---: |
| `collapse`, before | 29 | 12.8% | 15.8 s | 0.36 |
| `collapse` | 0 | 2.6% | 10.3 s | 0.39 |
| `crush`, before | 3 | 0.0% | 9.1 s | 0.72 |
| `crush` | 0 | 0.1% | 5.3 s | **0.61** |

So the gain is real, but `crush` may now carry less. A run between the two gave 0.64, with the loss before any link was throttled. We found no cause.

**`corners` lost a channel.** While the ring's relays and its validator were dead, one user blamed its funded first hop for reaching no exit. Its traffic went on by another path.
48fc408 mends a likely cause: a first hop got fewer tries once the channel that it had carried on was closed. Three runs since were clean, which does not prove it.

**One `siege` lost an idle channel.** In the flapping partition a relay heard from the ledger that one of a user's channels had a higher total than it knew of, and ended the whole session so that the user
would attach again. The user had signed nothing there lately, so only the new, stricter rule counts it. 172a880 mends it: the relay now recalls that one channel and returns it with the ledger's proof.

**`hard-ledger` missed the catch-up target.** Live, it read 1.14: a flapping partition healed just after an epoch's end, and the last receipts waited for the next ordinary settlement. That is
[a known limit](catch-up.md#what-is-left). In the full form it read 2.15. All seven validators lost power and came back with clocks in 1970; they answered within five seconds, but later view after view timed out, and the epoch
settled only after the clocks were set. A compiler may have been sharing its four cores, though the run was not void. We did not trace it. A second run, on a machine of its own, read 0.72 there,
but 1.19 for the same partition as the live form.

**Overloaded relays are paid late.** All was saved and none burned, but scores are far under what such a relay delivers, so its pay [waits for cap](catch-up.md#pay-left-unpaid-in-overload).

**Slow disks make payouts slow.** With every validator's syncs at 400 ms, `limping` waited 27 s of the 30 allowed. Two runs of `siege`, with no slow disk, waited 25 s. These waits count from an epoch's end as the
ledger has it, which an outage moves; only catch-up counts from the healing.

**One false alarm.** Random seed 122 takes every user offline while the validators are away, and the checker complained that nothing was carried. It now excuses that only if all users, or all relays, were down for the whole late
half of the partition.

**A run that proved nothing passed.** With every relay behind NAT there is no meeting point, so no user connected, and the lab still exited with 0. Only its measures show that.

## After the last fix

At 172a880, run and judged by someone who had not written it, each on 8 cores. `bad-night` is from [the closing runs](closing-runs.md#the-last-runs).

| Scenario | Honest pay | Catch-up | Rejoin | Longest wait, s | The checker |
| --- | ---: | ---: | ---: | ---: | --- |
| `siege` | 0.998 | 0.73 | 0.30 | 7.1 | Nothing |
| `siege`, seed 91 | 0.998 | 0.68 | 0.32 | 7.0 | Nothing |
| `siege`, seed 92 | 0.997 | 0.76 | 0.32 | 24.5 | Nothing |
| `bad-disks` | 0.995 | 0.70 | 0.26 | 4.6 | Nothing |
| `bad-night`, with its control | 1.000 | 0.47 | 0.13 | 10.5 | Nothing |

Nothing logs the new recall, so we cannot say that a run reached it. Its evidence is its test. The review found no way to charge twice or to take more unpaid, and these, which we left:

- The client takes the recall for a copy of its wallet, and pays for one more channel.
- A channel that has ever been recalled, and is still in use when it expires, ends its session. So does one that the ledger turns out to have closed.
- Two of the control stream's endings were renumbered within `/v3`, so builds from just before misname them.

## What the hunt before it found

Some forty runs of new scenarios, by hand and by lot, came before the last fixes. None broke promises 1 to 4.

| Found | By | Then |
| --- | --- | --- |
| Syncs of 400 ms on every validator stopped settlement for as long as they lasted | `limping` | [Mended](catch-up.md#slow-disks) |
| Seats that were cut off while waiting their turn voted 1% of the link, and honest pay fell to 0.92 | 15 s epochs beside a stalling liar; 6 s epochs | 881d27a is meant to mend it. We did not repeat these two runs |
| A wiped validator beside a liar took 22 s to answer, replaying the whole log | The first of those | Mended in 6101d96 |
| After one long partition the first block took 12 s, and catch-up was 1.38 | Channels of 4 epochs | Not traced. The same scenario gave 0.71 above |
| Catch-up of 1.01 to 1.49, mostly after outages in a row or with over a third of the validators damaged | Eight runs | The ledger's overtime was [shortened](catch-up.md), and one read 1.01 even so. Only `long-dark` was repeated |
| False alarms of the lab's own | `limping`, `moves`, `long-dark` | [Corrected](checker.md#what-a-second-reading-found) |

Each change to a fault test, a measure or a rule was read by someone who had not written it. One test became less strict, because the rule that it guards was changed:
after a short outage in a grace the payout now comes within 14 s and not 4, so that relays have time to reconnect. And a path that is congested and slow to answer is now left as *slow*, with its streams kept, which the checker does not count as cut off.

## Earlier checks

Promises 1 to 4 and conservation held in every run of both. The tables of their runs are in this file's history.

### The second, at d8cfcf5 and ff770c6

22 runs. `siege` and `every-event` were clean, with catch-up as high as 0.99; in about half of 21 random scenarios on earlier builds it was 1.03 to 1.8. Promise 5 was broken by overload (18 channels in `collapse`, one in `crush`),
once in `bad-night` on a relay that was 60% busy, and once in `long-dark` at a relay that had moved: see [stalls.md](stalls.md). A void `bad-night`, on too small a machine, lost 323. `overload` had paid 0.883.
We [corrected how catch-up is counted](checker.md#what-catch-up-is-counted-from); by the old rule `long-dark` read 2.45 and not 0.97. One false alarm took burned dust for a loss.

### The first, at ce14b85

Seven runs. A wallet cloned during a partition took the first device's channels (24 in `siege`), a throttled relay lost users in `every-event`, and catch-up took 1.7 epochs after a partition that began in a grace.
One false alarm timed a forwarded read from its forwarding: see [when a read begins](checker.md#when-a-read-begins).

## "Money is not conserved", once

An outside check once said so, on a machine at a load of 120, and did not keep the reply. It says the same when `/v1/supply` gives no answer in 3 s, or answers 503, and that is all that it can have been.
The reply is the ledger's `issued` and its seven parts, read under one lock. The executor holds that lock for the whole of a block, and at its end compares the same figures, in checked arithmetic. If they differ the process exits with the lock still held.
A snapshot is checked likewise as it is read. So no validator can send parts that do not add up. But before it answers it waits for a fresh block, which a starved machine can take over 3 s to make.
