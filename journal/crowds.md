# Crowds: a newcomer's first byte, and a mint that is asked for too much

**Problem.** The target is 5,000 newcomers a second among 31 validators 200 ms apart, 95% with a first byte in 5 s. An idle network took 6.3 s.
On 31 machines of 8 cores, a crowd of 4,167 a second was served at about 2,000, and 95% took 51 s. Each newcomer made 35 requests where 8 would do, and the mint turned almost none away.

## Where the time went

`crowd` adds 2 s for reaching the relay and the site, which leaves 3 s for the ledger. A logged request takes 1.15 s.

| Step | Before | Now | How |
| --- | ---: | ---: | --- |
| The tip and the gateway key | 0.4 | 0.2 | Only the lab changed. It asked in turn, and the client asks for both at once. |
| The withdrawal | 1.6 | 1.4 to 1.5 | Its notes are signed once the block has run, beside the block's certificate |
| The first hop's channel | 1.15 | 1.15 | |
| The second hop's | 1.15 | 0 | It carries the same note, which the ledger counts once and validators check once |

The steps are worked out from round trips. Their sums were measured, and the changes were not run one by one.

These lost, and were not built:

- **The gift pays for the first channel itself.** That saves 1.4 s, and puts the giver beside the newcomer's relay in the log.
- **One payment buys both hops.** Each relay would see the other in its proof.
- **The second payment follows with no note.** It can be ordered first, and is then refused.

## Why a crowd collapsed

| Cause | Now |
| --- | --- |
| A user sent a copy by another relay after 1.5 s, and each relay sent one to another validator every 1.5 s. A withdrawal takes about that long when nothing is wrong. | The delay follows recent answers, and doubles. One request in 8 keeps the short delay, so that a slow validator is still left. |
| The mint's window began at 13 s of work, and saw only how long signing took | It begins at a quarter of that, grows only while in use, and also shrinks when logging takes over 1.8 s |
| A regular user's one note competed with newcomers' | Each has room of its own |
| A newcomer who was turned away asked again within 2 s | Her pause doubles, to 16 s |
| A relay that had turned to another validator sent it the proof of work | The challenge names its validator, and the sealed request repeats that |

## Measured

All are `tollgate-lab crowd --validator-rtt-ms 200`, one run each, on machines of 32 virtual EPYC cores without IFMA.

With `--hosts` on loopback, each of 4 validators had 2 cores and the generators had 24. Regular users opened 60 channels a second, and newcomers came for 24 s.

| Newcomers a second | Served a second | First byte: median; 95% | A regular's opening, 95% | A validator's cores |
| ---: | ---: | --- | --- | ---: |
| 500 | 490 | **4.75 s; 4.97 s** | 1.3 s | 1.05 |
| 900 | 919 | 5.3 s; 5.7 s | 1.6 s | 1.57 |
| 1,800 | **867, or 94% of that** | 10.7 s; 8% were still waiting 20 s after the last arrival | 1.7 s, and all were served | 1.79 |

No rate between the last two was tried, so the best may be over 919.

With all 31 validators and the generator on one such machine:

| Load | Before | After |
| --- | --- | --- |
| 300 newcomers a second: median; 95% | 6.3 s; 6.5 s | 5.2 s; 6.0 s, on a host that was busy |
| 1,250 | Void | Void: the machine is too small |
| 1,400 regular channels a second: a validator's CPU for one; requests | 0.65 ms; 5.1 (void) | 0.50 ms; 2.5 |

With [a machine of 8 cores with IFMA](thirty-one-machines.md) for each of 31 validators, and 14 for the load, beside 1,400 regular channels a second. None was void.

| Newcomers a second | Served a second | First byte: median; 95% | A regular's opening, 95% | A validator's cores |
| ---: | ---: | --- | --- | ---: |
| 0 | | | 1.2 s, for **0.40 ms** of a validator | 0.55 |
| 5,000 | 5,130 | **5.2 s; 5.6 s** | 1.5 s | 3.7 |
| 12,000 | 6,070 | 11.6 s; 8% were still waiting 20 s after the last arrival | 2.6 s, and all were served | 5.1 |

## What a channel costs

This profile is of one validator of the 31, before the changes. That run bought 0.4 notes a channel, where steady use buys 0.13.

| Part | Share | The least, with IFMA and a whole core, in µs |
| --- | ---: | ---: |
| Checking notes | 23% | 18, and 17 of pairings |
| Signing them | 9% | 25 |
| Signatures of payments and receipts | 18% | 13 |
| The channel's key | 15% | 22; a table now replaces its multiplication |
| Opening sealed requests | 5% | 5 |
| Peers' messages, the mempool, HTTP and the ledger | 30% | Mostly fixed: about 0.2 cores here, or 140 a channel |

The last column is from earlier timings of each operation, and comes to 0.24 ms. We expected requests to matter most, and they do only among 4 validators. Each goes to one validator, and all check every payment.

## What is left

- **On 31 machines, 5,000 a second miss 5 s by 0.6, and a channel takes 0.40 ms and not 0.3.**
- The first byte has no slack. Witnesses or a longer queue put it over 5 s.
- Validators share out the checking of batches only when the log is busy with receipts. Doing so always would save up to a third of the first and third rows.
- X25519 runs on portable code. aws-lc's should be several times faster, but `ohttp` cannot use it.
