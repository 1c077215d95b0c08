# Passes, fees, and the way back

## The problem

Two targets pull against each other. A light user (20 MB a day) should pay at most 3 MB a day in fees. And a user who was off for two days, while 5% of relays left each hour, should likely still hold a contact that works.
One contact in 11 lasts that long, so "likely" takes 8 live ones. They come only from passes, at 1 MiB for 4.

We had put the total at 8 MB a day [by addition](spare-paths.md#a-light-users-fees-under-churn), and the odds at 78% by assuming 16 live contacts. Neither had been measured.

Besides, [seed 6303](promise-check.md) of the check of the promises saw a client buy 9 passes on a network of four relays.

## The model

    cargo test --release -p tollgate-session fees_and_odds -- --ignored --nocapture

The real pool, pass policy and dealer run on virtual time, among 1,000 relays of which 3 in 10 are exits. The client's list of contacts and the ledger's rule for renewals are written again in the test.
Each row is 50 newcomers' first 4 weeks, always online. The odds come from the contacts that are really alive, at every epoch. No relay is behind NAT or blocked, and both would lower them.

**Both old figures were wrong.** The old rule costs 3.8 MB a day and not 8, since a pass replaces the relays that leave for nothing, which the sum had left out. And it gives 67% and not 78%,
since the client's estimate of 16 counts contacts that it has watched as longer-lived, and in this model none is.

## Options

| Option | Why not, or why |
| --- | --- |
| Look up a known relay's new address for nothing, or have relays pass on each other's | Either lowers a censor's price, and the first makes a relay that was once listed known for ever. |
| Dial spare contacts, to buy only when too few are really alive | It makes no contact last longer, so it only moves purchases about. It shows the user's address to exits, and all of its contacts to a censor. Not built. |
| Deal long-lived relays more often | It gains nothing if leaving is memoryless. If it is not, those relays already pile up in the client's list, as the last table shows. Not built. |
| **Renew passes** | Chosen. The ledger proves a repeated purchase afresh until the end of the next day, so a pass can last 2 to 3 days. A censor was [already assumed](../docs/threat-model.md#what-a-censor-learns) to do that, and users did not. Nothing changes at the validators. |
| **Ration spare passes** | Chosen, at one in 48 hours, and one more for each 32 MiB signed on the last day's channels. |

A light user, with one hop where it can, at 5% churn. The rows differ in `SPARE_INTERVAL`, and in whether the model renews.

| A spare pass at most every | Renewed | Channels | Passes | **MB a day** | Weeks over 3 | Back after 1 day | **2 days** |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 10 minutes (the old rule) | No | 2.37 | 1.46 | 3.82 | 99% | 98% | 67% |
| 24 hours | No | 2.38 | 1.06 | 3.44 | 98% | 95% | 58% |
| 48 hours | No | 2.56 | 0.63 | 3.19 | 50% | 83% | 41% |
| 10 minutes | Yes | 2.37 | 0.78 | 3.15 | 44% | 98% | 66% |
| 24 hours | Yes | 2.39 | 0.69 | 3.08 | 44% | 97% | 63% |
| 36 hours | Yes | 2.36 | 0.64 | 3.00 | 34% | 96% | 61% |
| **48 hours** | **Yes** | **2.35** | **0.54** | **2.89** | **25%** | **95%** | **57%** |
| 60 hours | Yes | 2.38 | 0.46 | 2.84 | 23% | 92% | 51% |
| 72 hours | Yes | 2.46 | 0.40 | 2.86 | 26% | 90% | 48% |

Without renewal no interval meets both targets. With it, 48 hours meets both in the mean, and neither by much: **1 week in 4 is over 3 MB a day, and 2 users in 5 do not get back.** We gave up 10 points of the odds for it.

| At 48 hours | Channels | Passes | MB a day | Back after 1 day | 2 days | A week |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| The light user | 2.35 | 0.54 | 2.89 | 95% | 57% | 0.2% |
| No churn | 2.25 | 0.73 | 2.98 | | | |
| The same churn, but 1 relay in 10 never leaves | 2.33 | 0.55 | 2.88 | 99% | 96% | 93% |
| Two hops, no churn | 2.28 | 0.91 | **3.20** | | | |
| Two hops | 3.70 | 0.67 | **4.37** | 97% | 63% | 0.2% |
| 200 MB a day | 5.96 | 0.76 | 6.72 | 98% | 68% | 0.3% |

Two hops miss the target. Under churn their channels alone do.

## Passes that could tell nothing

The client took a pass with under 4 relays to mean that it knew them all. On a network of exactly four, every pass is full. So while one relay was failing, only the backoff held purchases back, and a known relay's new address counted as a find.

Now two passes in a row that show no unknown relay end the purchases, for as long as a pass is in force. That count is kept on disk. With five relays it can be bad luck, so a client with no path at all still buys one every 36 epochs.

Seed 6303 was then run once, and passed. The client that is never hurt bought 5 passes. The other five bought 7 to 12, which the check allows for the faults that they suffer; we did not trace those. A pass's proof lasts 90 s there.

The model found a second case. A two-hop user whose allowance had room for one channel, where a path needs two, bought a pass at every burst of traffic: 13 or 14 on its first day. The pool now asks for relays only if it could pay them.

## From a review

- Passes were renewed only after 15 to 40 minutes online, so a user back after 25 hours bought a pass when she could have renewed one. The newest is now renewed when the directory refuses it. A first fix went by the time before asking, which a client that has just started does not yet know, and its test passed by a race.
- All that were due were renewed together, which linked them in the log. Now it is one at a time. The model above renews each on time, and was not changed.
- A first hop that answered two purchases with known relays could end discovery for as long as a pass lasted. Any new relay, learnt by any route, now starts the count again. That has no test of its own.
