# The figures, measured again on the final design

The manual had figures from several designs, so we took them again once protocol version 4 had its last rules. This entry has the runs. It decides nothing.

## Models

    tollgate-market attacks lab --seeds 4 --no-census
    tollgate-market attacks lab --seeds 2 --only "Throttles to,Pauses,Shares"
    tollgate-market attacks driftway --seeds 2 --no-census --only "Throttles to,Pauses,while it leads"
    tollgate-market rings driftway --seeds 2

These ran at d3e4aa82. A gain is the ring's bytes over its truthful twin's. In brackets is what it earns over an honest relay with its whole link.

| The relay | Small relays, no census | Small relays, with a census | Driftway's relays, no census |
| --- | ---: | ---: | ---: |
| Throttles users to 0.6 of its link | 0.90 (0.62) | 1.20 (0.67) | 1.00 (0.95) |
| To 0.3 | 0.69 (0.29) | **1.43** (0.31) | 1.01 (0.72) |
| To 0.1 | 0.31 (0.04) | **1.81** (0.03) | 1.02 (0.34) |
| Throttles while it leads | 1.09 (0.80) | Not run | 1.09 (1.02) |
| Pauses for 11 s | 1.07 (0.10) | **10.2** (0.08) | **7.8** (0.14) |
| Shares a link among prefixes | 1.29 (1.12) | **2.09** (1.18) | Not run |

[Remembering a shortfall](shortfall.md) was tuned on the first column, and meets its targets only there. With a census it took the pause from 32 to 10, and the throttle to 0.1 from 7 to 1.8.
The large gains are over twins that offer 1 to 5% of their links, and so earn almost nothing. Every relay that throttles to 0.3 or pauses earns less than it would honestly.

With a census and blocks of 3 knees, a tenth of the capacity takes 19.5% of the bytes in 140 /16s, where it took 21.1% with 2 knees. With a gigabit on call for each prefix it takes 62.5%, and one IPv6 /29 takes 3.4%.

`tollgate-lab censor` gave the same figures as before the caps on blocks, to a point.

## A test that failed by a coincidence

`a_host_that_has_lost_its_source_address_costs_no_probe` failed once the relays drew other random numbers. It also failed on 1 seed of 60 at d3e4aa82, and on 2 of 60 afterwards.
In the failing run the lost host played no part. All three probers began within 0.3 s of each other, 1.4 s before the end of an epoch of 8 s. The third had nothing to time by then, and rightly made no report.
The test now stops the other two once the relay has a score, and keeps its seed and its assertion. It passes on 120 seeds of 120.

## Beside a99c1319

The two ran in turns, three times each, on a quiet machine of 32 virtual EPYC cores without IFMA. No run was void, or broke a promise. Only the third command has witnesses.

    tollgate-lab flood --channels 2000000 --relays 40000 --out DIR
    tollgate-lab crowd --newcomers-per-s 1000 --regulars-per-s 200 --seconds 30 --warm-up-s 10 --out DIR
    tollgate-lab flood --channels 2000000 --relays 40000 --witnesses 4 --witness-rtt-ms 200 --out DIR
    scripts/relay-cpu target/release/tollgate --users 100 --turns 1

| | a99c1319 | 3527fda2 |
| --- | --- | --- |
| Flood: thousand receipts saved a second | 201, 231, 232 | 234, 233, 224 |
| The busiest validator's CPU, over bare verification | 1.86, 1.77, 1.73 | 1.74, 1.83, 1.78 |
| The flood with witnesses | | **200, 195, 206** |
| Its CPU | | 1.87, 1.95, 1.87 |
| Crowd: first byte at 95%, s | 4.42, 4.43, 4.45 | 4.50, 4.50, 4.52 |
| The busiest validator's cores | 2.02, 1.87, 1.90 | 1.86, 1.93, 1.91 |
| One download's speed, over shadowsocks-rust 1.25's | 1.14, 1.17, 1.35 | 1.18, 1.35, 1.12 |
| The relay's CPU for it | 0.96, 0.92, 0.77 | 0.88, 0.83, 0.87 |
| A first byte | 1.26, 1.13, 1.34 | 1.26, 1.23, 1.15 |
| The relay's CPU with 100 users | 3.34, 3.41, 3.32 | 3.15, 3.64, 3.47 |
| Their clients' CPU | 8.1, 9.4, 9.2 | 7.8, 9.3, 9.2 |

**Nothing here is faster than a99c1319,** and a newcomer's first byte is 0.07 s slower, which we did not trace. This round's gains are for 31 validators and for witnesses.
With witnesses the flood reaches 0.87 of the release's rate without them, so that target is missed. The four witnesses share these cores, and the last block waits for their round trips.

## The last checks from outside

All ran on 3527fda2, which has the final programs, with seeds that were chosen beforehand. They shared 32 cores with each other and with the release's build, at a load average of 45 to 100.

| Check | Seed | Verdict |
| --- | --- | --- |
| Promises, with no witnesses, and 6 minutes of random faults before the trials | 11001 | **Failed.** Starved validators settled after 42 s, where 30 are allowed. A two-hop user bought 9 passes, where 8 are allowed, which is [J52](bugs/bug-j52-extra-passes.md). |
| | 11002 | Passed |
| | 11003 | **Failed.** Starved validators settled after 33 s. |
| Peaks, with 7 validators and 4 witnesses, for 8 minutes | 11101 | **Failed.** Three sites changed their exit ([D13](bugs/bug-d13-sites-change-exit.md)), and a client signed for too little. |
| | 11102 | **Failed.** 3.7 MB that a client had signed for were never saved. |
| | 11103 | No violation, but **no verdict**: the judge missed one of the 34 faults that it plants, as it did on the other seeds |

No acknowledged receipt was lost, and every unit of credit was found. Both alarms about bytes are [J34](bugs/bug-j34-j35-unclaimed-receipts.md), a receipt that a relay loses before the ledger has saved it:

- In 11102 the relay's disk was wiped 3 s after those bytes began, and the client never came back to that channel. The judge excuses that, but dated the receipt by the channel's expiry, 84 s later.
- In 11101 a relay was killed, and 6 s later the client's disk was wiped. Their channel then resumed 125,000 bytes below the highest total that the judge had seen, so it took the next 125,000 for unsigned. Every later stream was signed to the byte.

### Starved validators settle late

In that trial all validators share 8% of one core, in epochs of 10 s, and the leader is killed. Seed 11002 gave them 15%, and settled in 6 s. We ran the other two seeds again as far as the trial, beside the programs from before today's rules.

| Seconds until the last relay's receipts are settled (30 are allowed) | d3e4aa82 | 3527fda2 |
| --- | --- | --- |
| Seed 11001 | **None after 150,** when we stopped it | **42, and then 38** |
| Seed 11003 | 15 | **33, and then 33** |
| Seed 9701, earlier | 17 and 20 | |
| The trial alone on a young network, three seeds | 4, 9, 6 | 4, 6, 11 |

**The new programs probably made this worse,** though the old ones had the worst run. No validator abstained. The trial also counts bytes that were signed just after the epoch's end, which relays [used to resend](late-payouts.md) into a slow grace, and which now wait for the next epoch.
We did not confirm that. To try: in short epochs, let the one extra sweep follow any late answer, and not only one that comes within 6 s. That changes nothing for epochs of 10 minutes.

With [the retry budget](retry-budget.md), the trial alone took 5 s with seed 11001 and **32 s** with 11003, in one run each. So it is still open.

### The other checks

| Check | Result |
| --- | --- |
| The 148 scripts of known bugs | 141 held. Two more held when run again: one had lacked a Python package, and one's set-up asks for that. |
| Of the other five | One needs exFAT tools. One forks a network with no witnesses, which now promises nothing. Three cannot set up, since replacement witnesses need `witness init` and a blocked relay needs three complaints. Copies that allow for that held at eb21b0b5. |
| What e217baac, c20f3a7e and a99c1319 stored | All opens whole |
| The rolling upgrade from a99c1319 | Lost nothing |
| The release's files | All were built. The client and relay of each platform ran, and were paid: ARM under qemu, and Windows under Wine. |
| The main job, from the installed `.deb` | Passed |
