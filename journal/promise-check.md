# The promises, checked again from outside

There have been two such checks. [The later one](#the-check-of-df48fde) added separate machines and real power cuts.

Someone who wrote none of the code ran the outside checks on the finished program, and read every fault test that had been changed.
The seeds were chosen beforehand, and nothing was ignored. [The check before this one](final-check.md) was of 172a880.

**No money was lost, doubled or made, and no record broke any of the five promises. Two checks failed all the same, and one of the two faults is still there.**

- **A damaged file kept a two-hop client from starting**, in two seeds of three at 34d79e7. It exited with `dialled: the file is damaged` until its data was deleted by hand.
  It now warns and starts with an empty log, so it may then exit through a relay that has seen its address.
- **A download stalls for over 2 s when its first hop dies, about one time in six.** That is [a regression](last-failing-seeds.md#what-is-left), and is not fixed. Every byte arrives.

## What clients sent and got back

The check founds a network of real processes, with six wallets and 10 s epochs. For ten minutes under load it kills, freezes and cuts off nodes, and fills, wipes, garbles and
rolls back their disks, while validators join and leave. Then it drains all escrow, and restores each wallet from its phrase. In every run it also caught all eight faults that it planted in its own record.

| Commit | Seed | Faults | Transfers, and those judged with the ledger hurt | Slowest recovery | Result |
| --- | --- | ---: | ---: | ---: | --- |
| 34d79e7 | 5201 | 45 | 3,600, 271 | 19.6 s | **Failed**: the damaged file, and nothing else |
| 34d79e7 | 5202 | 52 | 3,674, 448 | 25.1 s | **Failed**: the same |
| 34d79e7 | 5203 | 63 | 3,456, 171 | 9.4 s | Passed |
| 027d1b5 | 5201 | 45 | 3,581, 242 | 25.0 s | Passed |
| 027d1b5 | 5202 | 50 | 3,548, 486 | 25.1 s | Passed |
| 027d1b5 | 5203 | 63 | 3,520, 192 | 10.1 s | Passed |

The seed fixes the kinds of fault and not their timing. After the fix, 5201 flipped the same bit of that file, and 5202 garbled other files.
Each recovery of over 11 s was the two-hop client's.

| Promise | What the record shows | What it does not |
| --- | --- | --- |
| 1. Receipts | No read of a channel shows less than an earlier one, and relays' rows count what the channels saved. | It sees reads, and not acknowledgements. Unsynced writes are never dropped. Rows may exceed the channels by a quarter of the probes. |
| 2. Pay | No channel is overdrawn, no wallet pays for more than passed, and every row adds up. | Saved is compared with signed only for the one client that is never hurt. |
| 3. Epochs | Every validator shows the same epochs, in one chain, and `tollgate verify` accepts them. | No validator lies, and only one loses its data at a time. |
| 4. Scores | No score is above the claim or a majority's reports. About half were withheld. | Whether a score is true: there are no shaped links, and no lying probers. |
| 5. Partitions | No transfer fails with credit prepaid while only the ledger is hurt. | Transfers within 45 s of a fault in any relay or in their own client, stalls under 20 s, and overload. |
| Money and stake | Keys and phrases find every unit, and relays' and probers' bonds are whole. | Validators' bonds. |

It says nothing of privacy, floods, NAT or payout waits. `bad-night`, below, adds a lying validator, cheating users and the lab's own checker, which does see acknowledgements.

## The other checks

Each scenario had machines of 8 cores to itself. The smaller checks shared one, and ran on both commits, with their build step replaced by the finished programs.

| Check | Result |
| --- | --- |
| Blocked exits and two-hop clients with no quorum, while clients and relays restart (three experiments) | Every client was served within 4 s, against 10. |
| A wiped wallet, away for three generations of notes | Nothing is missing: it is short by three fees and what it downloaded. |
| All four founders replaced | Clients, relays, `wallet` and `verify` go on from the first network file. |
| Cautious exits; a staker who never runs; validators' crashes; the main job; UDP | All passed. |
| One download while three first hops die in turn | It passed once on each commit, by luck. Of 24 more runs at 34d79e7, **4 failed**, with stalls of 2.1 to 2.7 s. At b4eee98, none of 24 did, and the worst was 0.4 s. |
| `long-split`, live, on three hosts, since one allows too few open files | Every target met: catch-up 0.35, pay 1.000. |
| `behind-walls`, live | Every target met: first byte 3.0 s, recovery 3.8 s, relays behind NAT earning 0.973. |
| `bad-night`, live, with its control on a second host | Every target met: wait 4.6 s, catch-up 0.47, rejoin 0.14, goodput in the partition 0.999, pay 1.000. |

The scenarios ran once each, at 34d79e7, with no violation. In `bad-night` a validator's memory peaked at 2.6 GiB, against at most 0.5 in the other two. We did not look into why.

## Fault tests that were changed

A fault test may be replaced only by one as strict. We read each change since 044e5ec, and ran none of these tests for it.

**Weakened.** Each of these lets something pass that used to fail.

| Test | What changed | What is now unguarded |
| --- | --- | --- |
| Validator, `a_tenth_of_the_relays_cannot_keep_the_cutoff_moving_however_they_time_themselves` | The colluders used to be alone, and were held to 1 s, or 7 s for the cleverest. Now 9,000 honest relays claim in the same instant, and the bound is 1.6 s. | The fence is drawn over the relays that claim, not over the roster. By our reading, colluders who are over a quarter of those, as in a quiet epoch, can trickle until the grace's limit. It costs time, and no money. |
| Validator, `more_nodes_than_sockets_are_all_answered_and_a_held_request_is_not_lost` | It had 400 nodes for 40 sockets, with no pause. It has 56, in waves of 28 that are 5.1 s apart, and no longer counts the sockets. | A crowd that comes at once, which is now refused [by design](forty-thousand.md), and the limit on sockets in this test. |
| Relay, `a_slow_burst_leaves_most_of_the_link_in_use` | The bound fell from 0.93 to 0.82 and then 0.75, and the first 2 s were left out, each time with a change to the scheduler. | A slow burst may idle a quarter of the link. [Since restored](full-links.md#a-slow-burst). |
| `scenarios/crooked-links.toml` | The bucket was cut from 3 s to 1.5 s after 3 s had scored 1.48, against a target of 1.35. | A bucket that stands for 20 s. The scaling is right (1.5/5 is about 10/34), and the README gives the miss, but no scenario shows it. [Since restored](crooked-links.md#the-bucket-of-3-s-is-a-miss). |
| Client, `an_empty_wallet_is_named_by_both_proxies_and_the_status` | It reads the status where it read `/health`. | That `/health` names an empty wallet. |

**More lenient, and rightly.** The old test asked for something that is not promised.

| Test | Verdict |
| --- | --- |
| Simulation: a relay counts as dialled once a SYN is sent | A client cannot know whether it arrived. `Exposure` is new and stricter, and has a planted bug. But a two-hop client that needlessly dials its only prepaid exit excuses itself from `Stall`. |
| Simulation: what a broken connection or a lost first hop had in flight is taken off the funds | The cap is the relay's own formula for its largest window. It is generous: it takes all that the transfer lacked, up to that cap, and never gives it back. |
| Simulation: channels keep their roles; reachability is sampled as a fault begins; the receive buffer is autotuned | All three are sound, and the bounds of 30, 60 and 90 s have not moved. [Their list](data-plane-simulation.md#where-the-checker-was-wrong) lacks one excuse: a relay that has moved is owed to a user only once that user has found it again. |
| Simulation: the user timeout ends a connection whose data goes unanswered | The model was wrong, and the checker is as it was. [Its second reading](#the-models-user-timeout) came later than the rest of this page. |
| The lab's checker, with `identity_cycling` | It excuses only the later keys of a relay that was already marked as a cheat. |

**As strict, or stricter.**

| Test | Remark |
| --- | --- |
| Simulation, 200 seeds | It tolerates no failure, where it allowed five. But two changes were held back after they drew a failing seed (61, `CutOff`; 72, `Hang`), and neither cause is fixed. So a pass shows less than it seems to. |
| Session: a two-hop client whose first hops are all blocked | The same 25 to 60 s, a stricter meaning of exposure, and one more assertion. |
| Ledger: the sweeps of outages | Every figure is equal or lower. |
| Validator: the other tests of the backlog | The straggler is still waited for, and the test of two validators' word runs to 20 s, not 9. The test that a big relay's follow-up is waited for went with its rule. |
| The relay's and the ledger's test worlds | One now changes proposers, and the other gathers lookups as validators do. No assertion changed. |
| Validator: segments of nullifiers | The same harms on larger files, and a new test of a lying peer. |
| Validator: random faults, `service` and `floods` | Faults, seeds and limits are the same. A newcomer is now approved first. The floods run with free work unlimited, so the port and the queues face them alone. |
| Validator: `charges` | It has more floods than `toll` had. An unbonded sender's claims are no longer free, and it asserts that. |
| Engine: the newcomer who missed the dealing | That cannot happen now. A member misses it instead, within the same time, and a new test keeps out a newcomer that is not ready. |
| End to end: the change of committee, and the full disk | The first only adds approvals. The second now fails when `unshare` is refused. |
| Ledger: `validators` and `random` | Ten tests replace one. `random` ignores an acknowledgement's new total, which `channels` pins. |
| Client: `paths`, `timeouts`, and the rest of `proxies` | They assert that a bad relay gets no more traffic, and no longer why. Those on innocent relays went blind for a while, and were mended. |
| Relay: the scheduler's other tests | Rewritten for a new scheduler, mostly with tighter bounds. One made a probe's rivals pause for less, and the tests of staged bursts now cover that case. |

We did not review the ledger's tests of scoring, the session's tests of metering, which moved with their code, or the relay's tests of the cover site.

### The model's user timeout

"simulation: apply the user timeout to unacknowledged data, as Linux does" turns seed 5440's `Hang` into an error. Someone who did not write it read it, and **kept it**.

- **It is what the program sets.** `keep_alive` always sets `TCP_USER_TIMEOUT` on Linux, and `limit_backoff` sets it only where the kernel can cap its backoff. The model now does the same.
  Only an exit's socket to a site has keepalives, and both calls give it 75 s.
- **It is what Linux does.** We gave a loopback socket those options, dropped its packets with a socket filter on its peer, and sent one byte. There was one run for each row.

| Options | The peer hears again | Linux | The model |
| --- | --- | --- | --- |
| The exit's, with no cap on backoff | Not in time | Fails after 76.3 s | Fails after 75 s. It was 925. |
| The same | After 65 s | Fails after 76.3 s | The same, which its new test pins |
| With the cap | Not in time | Fails after 75.4 s | Fails after 75 s |
| With the cap | After 65 s | Lives | |
| No cap and no user timeout | Not in time | Still open after 100 s | |

- **The test asks as much as before.** No bound, workload, seed or excuse changed, and the planted `exit-hangs` is still found.

Two things are unguarded. The model gives up about a second before Linux does, so a silence that would just pass 90 s may just miss it. And every simulated exit is a Linux one:
elsewhere the program sets no such limit, and 5440's stream could still hang. The old model covered that only by accident.

## The check of df48fde

Again by someone who wrote none of the code, with seeds chosen beforehand, on a build that was not incremental. No failure was run again to get a pass.

**No money was lost, doubled or made, and no record broke any of the five promises. Two checks failed, and so did a rehearsal. None of these faults is fixed.**

| Failure | What we know |
| --- | --- |
| Seed 6303: a client exited as it started | It had only an invitation, its `relays` file was garbled, and all four relays were down for 2.6 s. It gave up after four retries, in about 2 s, with `none of the invitation's relays answered`. Started again, it worked. |
| Seed 6303: a client bought 9 passes, where the check allows 8 | It was never hurt, and the network has only four relays. The purchases that we traced came while it was avoiding a relay that had failed. Each costs 1 MiB. [Since fixed](spare-contacts.md#passes-that-could-tell-nothing). |
| The flood, with the generator and four validators on one machine of 8 cores | 117,560 receipts a second against 200,000, at 4.1 times bare verification against 2.5, with no violation. [The published figures](../docs/performance.md) had 32 cores, and we did not repeat them. We also alternated it with the older program, on a machine too noisy to tell: 87,000 and 52,000 for that, and 49,000 for this. |
| The rehearsal on separate machines, with a slightly earlier build | Of 12 runs of `wallet restore` at once from one address, one exited with `too many requests; try again shortly`. It does not wait out a rate limit. The same workload passed at df48fde, but nothing was changed to make it. It now waits for up to 10 minutes; the rehearsal has not been repeated. |

### On separate machines, with power cuts

The `tollgate` program ran on 12 machines: four validators and four relays with one each, six probers on one, five clients on two, and a sixth client beside the observer. The workload and the judge were the first check's.
A power cut dropped every write that had not been synced. There were 13 faults in five minutes:

- power cuts of one validator, of all four, of one relay, of all four, of the probers, of clients (twice within 6 s), and of everything but the observer;
- a split of two validators from two, and one of the validators from everyone else, during which they all lost power;
- a validator that came back with an empty disk.

| Promise | What the record shows |
| --- | --- |
| 1. Receipts | None of 15,092 reads of 85 channels went back. For all six wallets, what was saved equals what was signed, to the byte. |
| 2. Pay | No channel was overdrawn, no wallet paid for more than passed, and every row adds up. |
| 3. Epochs | 2,515 reads of 66 epochs agree, and `tollgate verify` accepts them. |
| 4. Scores | None is above a majority's reports. About half were withheld, since probers were stopped to drain the escrow. |
| 5. Partitions | None of 253 transfers failed while only the ledger was hurt. Transfers did fail when their own client or relay lost power. |
| Money | Keys and phrases find every unit. Each wallet's loss is its receipts, fees, dust and whole passes, so rounding change up lost nothing. Of 16 payments and 13 gifts that two people raced for, each arrived once. |
| A wallet's total | None of 3,384 readings was above its credit less what the ledger had saved. In the rehearsal one was, by 7 MB, just after a power cut, which [is a stated limit](wallet-machine.md#the-wallets-smaller-limits). An excess smaller than the wallet's fees would not show. |

The slowest recovery took 8.5 s. The probers' machine was lost after the last fault, and its logs with it.

### Vouching under faults

So small a network never vouches. So we ran `surge` in the full form at 0.7 of its size, on 8 cores, with 60 s epochs, no newcomers, its flood of forgeries and its lying validator.
Within a second of five epochs' ends in a row, we killed the leader, cut all four validators' power, paused one, killed all four, and cut the leader's power.

| Commit | Vouched batches | Acknowledgements checked | Violations | Payout wait: 99%, longest | Honest pay |
| --- | ---: | ---: | ---: | --- | ---: |
| f863186 | 893 | 4.4 million | 0 | 4.7 s, 6.1 s | 1.000 |
| df48fde | 993 | 3.8 million | 0 | 6.2 s, **68.5 s** | **0.9895** |

Every validator's `vouched_batches` rose, and no forged receipt was saved. The liar does not vouch falsely, so only the validator's own tests cover that. Two things in the second run were unexplained, and [have since been traced](late-pay.md):

- **16 relays were paid an epoch late,** all in the epoch at whose end a validator was paused.
- **One honest relay of 1 Gbps had no score in 7 epochs of 10,** of which the first two had no fault. All the missing pay is its own, 18 GB that was still held at the end. The probers' links were no faster than its own.
  One of five runs at f863186 also left a relay unscored in most epochs, and paid 0.993.

### The other checks at df48fde

| Check | Result |
| --- | --- |
| Random faults, seed 6301 | Passed: 44 faults, 3,573 transfers, and a slowest recovery of 15.4 s |
| Seed 6302 | Passed: 40 faults, 3,832 transfers, 9.6 s |
| Seed 6303 | **Failed**, as above, and for nothing else: 56 faults, 3,481 transfers, 25.4 s |
| Validators' crashes; the main job; cautious exits; a staker who never runs; UDP; pages | All passed. |
| One download while three first hops die | Passed once, with no stall |
| The cover site | Passed. A first attempt does not count: nginx lacked a folder, and did not start. |
| Shaped links | Passed, with judged medians of at most 1.03. The two cases that are not judged read 2.2 (four identities apart) and 5.1 (favouring probes). |
| `scripts/try-upgrade`, to a next version built from 5580f90 | Passed: no download failed, and 3.6 GB were counted once. It has no power cuts or partitions. |
| 17 directed experiments, which judge nothing | Clients were served within 4 s of each restart, and eight ways of losing two or three validators' disks lost nothing. In `dark`, where relays' disks are rolled back and wiped with no quorum, 1 MB that a two-hop client had signed was still not saved at the end. |

Not checked from outside: that a pass expires, which takes two days; admission's quotas and the limit on a crowd's first pulls, except as they acted in these runs; privacy; NAT; and the lab's other scenarios.

### Is `surge`'s attack as strong as before?

"lab: give the full form's attackers their own runtime and connections" changes no volume, share of forgeries, timing or address. We reverted it at f863186, and ran both labs on each of two machines, in opposite orders.
It was `surge` as above with no faults, for four epochs, of which three were flooded. The validators' own counters say what reached them.

| | Before | After |
| --- | --- | --- |
| Receipts that attackers sent, millions | 9.8, 9.9 | 12.3, 11.7 |
| Forged transactions that validators found | 5,607, 5,833 | 6,252, 6,482 |
| Those from 5 s before an epoch's end to 4 s after, mean of six floods | 770 | 630 |
| Requests answered in that time, mean and range, thousands | 65 (32 to 88) | 39 (15 to 93) |
| Payout wait at 99% | 6.4 s, 5.3 s | 4.8 s, 4.5 s |
| Longest | 6.6 s, 5.5 s | 5.1 s, 4.5 s |

**The attack is as large as before, and the change is fair:** a real attacker shares no runtime or connection with an honest relay. **But it seems to be blunter.** Validators answered about 40% fewer requests around the epoch's end, and the rest later.
Six floods on each side are few, and we do not know whether the attackers send later or the validators read them later. So a wait of about 5 s may be a second too kind.

Neither lab showed the wait of 125 s at this size. Nor did this change alone remove it: [with it the worst was still 124 s](graces-and-views.md#surge), until stale claims were given a place in the staked queue.

## A shorter check

The code was aa5d91b. This is not the round's last check: those who changed the code ran it, with no power cuts and no live scenario. Each was run once.

| Check | Result |
| --- | --- |
| Random faults, seeds 7401 to 7403, chosen beforehand | All passed, with 45, 58 and 52 faults |
| The main job; validators' crashes; one download while three first hops die; cautious exits; a staker who never runs | All passed |
| `surge`, in the full form on 32 cores | Every target met, and no violation under [the new rule for lost receipts](late-pay.md#the-checkers-lost-receipts). Payouts took at most 4.2 s, and honest pay was 1.000. |
| The flood | **Failed:** 360,000 receipts a second, but at 3.2 times bare verification, which takes 4.7 µs with IFMA |
| Against shadowsocks-rust | **[Failed](relay-speed.md#slower-at-aa5d91b-or-another-machine)** |

## Weakened tests, read again

A reviewer listed the tests that asked less at 45186bb than they once had. A second, who wrote none of them, judged these:

| Test | Verdict |
| --- | --- |
| At 40,000 relays a prober may leave out 1 in 20, where it was 1 in 50 (d45da69) | **Restored.** The test's eight probers now leave out none. |
| An erratic relay's pulls, from 9 to 15, and a neighbour's, from 9 to 12 (027c014, cc23ca3) | The old bounds are wrong for the present rule. Each commit deepened the budget on purpose, so that a score can rise again after a bad spell, and [the page](../docs/spec/scores.md#who-pulls) gives 9 and 6 more. No bound is above that, and the rate of 2 in 24 epochs has not moved. |
| `in_congestion_claims_that_came_late_count_too` (a8ae552) | The old test was right. It is back, as [an open bug's](bugs/bug-n3-late-claim-on-a-large-roster.md). |
| The checker's `LostReceipt` rule | [Mended](bugs/bug-t3-lost-receipt-rule.md), with its [two false alarms](bugs/bug-t5-false-alarm-at-a-windows-end.md). |

Not judged again: the simulation's excuses and its model, the full form's gentler attackers, `try-upgrade`'s drain, and what is skipped when a host is lost.

## Two more seeds at 45186bb

Seeds 27101 and 27102, with 113 and 108 faults and over 10,000 transfers each, both failed, and only for known bugs: W4, W5, W15, K4, S5 and P8 to P11 between them.
Both also raised one false alarm. Keys and phrases found about 119,000 units more than the ledger had. That is, to the unit, the change under 64 KiB of two channels that closed between the two readings, which goes to the fees.

## Three seeds after the fixes

A reviewer who wrote none of the code ran the outside check, unchanged, on 9db95d9. The seeds were chosen beforehand, and each ran once, on 32 cores at a load of 85 to 340.

**No money was lost, doubled or made. All three seeds failed: for three new bugs, and for three kinds of false alarm.** Each caught all 37 faults that it planted in its own record.

| Seed | Faults | Transfers, and those judged with the ledger hurt | Bugs | False alarms |
| --- | ---: | ---: | --- | --- |
| 27201 | 119 | 11,263, 2,073 | `STALE`: a balance too low for 2 s ([N35](bugs/bug-n35-balance-between-readings.md)) | `MONEY` |
| 27202 | 112 | 10,704, 1,971 | None | `MONEY`, `DIED`, `P5` |
| 27203 | 116 | 11,526, 2,008 | `SHOWN`: receipts shown twice ([N31](bugs/bug-n31-receipt-shown-twice.md)). `WAIT`: 105 s on starved validators ([N34](bugs/bug-n34-starved-validators.md)). | `DIED` |

- **`MONEY`** is the alarm of the section above, which we judged again. The 119,918 and 118,900 units are exactly the two-hop wallets' change under 64 KiB, as they were in both earlier records. In 27203 those channels were still open, and there was no alarm.
- **`DIED`.** A relay with a full disk drained, and exited with status 1 and that error, [as it should](relay-sessions.md#from-receipts-to-pay). The check stops excusing that 1.5 s after it frees the disk, and the drain alone may take 2 s.
  One of the two could not reach the ledger either. It advised starting again to claim its receipts, though it could not write the newest.
- **`P5`** joins two events. A download in the long halt used its exit's channel to the last byte. 45 s before it began, the client had given back a channel at another relay, which had a successor and was two certified epochs from its expiry.
  The check counts from the last settled epoch, which is one earlier. Still, that download began on a path with 0.6 MB left, beside two with 66 MB each, and it timed out. The next was served.

The seven short checks passed: the main job, validators' crashes, one download while three first hops die, cautious exits, a staker who never runs, UDP and pages. So did ten directed experiments; the one on crowded relays was not run.

Two passes show less than they seem to:

- The experiment on a two-hop client's lost folder passed only because the client warned. It exited through its former first hop, which is [N27](bugs/bug-n27-last-exit-saw-the-address.md). The check excused the same in 27202 and 27203.
- The check skips a status that answers 503, as a client's now does until its wallet has caught up. So its rules for stalls do not see a client that starts during an outage.

Code has changed since 9db95d9, and these runs say nothing of that.

## Testers, and more seeds

Three testers who wrote none of the code took the core, the clients and the operator's tools at 97a4abd. Others then took each batch of fixes. All ran the real programs as separate processes, with a control for each find.
**They found over 50 bugs that no seed had shown,** among them a fork ([N81](bugs/bug-n81-founders-begin-a-second-log.md)) and three ways to lose confirmed transfers ([N77](bugs/bug-n77-blocks-after-a-bad-one.md), [N80](bugs/bug-n80-snapshots-deleted.md), [N96](bugs/bug-n96-batches-after-a-bad-length.md)).
The last of them were still finding more. Each entry says who found it.

The outside check ran unchanged, once for each seed, on four cores of a machine whose load was 50 to 280.

| Seed | Commit | Bugs | False alarms |
| --- | --- | --- | --- |
| 29101 | 97a4abd | None but [N27](bugs/bug-n27-last-exit-saw-the-address.md), which it excuses | None |
| 29102 | 97a4abd | The same | `DIED` |
| 29201 | daebf79 | `STALL`: 68 s behind an exit at 300 kbps ([N120](bugs/bug-n120-crawling-exit.md)) | None |
| 29202 | 9f403a1 | None | `DIED`, `MONEY` |
| 29203 | 20daef9 | None | `CUT` |
| 29204 | e95df0a | None, but inconclusive | None |

`DIED` and `MONEY` are the alarms of the section above. A judge that excuses one exit within 7.5 s of a full disk, and nothing else, clears both `DIED`s; a second reader checked it. The 119,880 units of `MONEY` are again the two-hop wallets' change, 59,887 and 59,993.
In 29203 the check's own origin gave up after 90 s and closed cleanly, and the application got exactly what it had sent. Those two streams finished only 78 s after the congestion had ended.
One of the judge's 37 planted faults, a funded user cut off, needs a transfer that ends before the first fault. 29202 and 29204 had none, so they say less about promise 5.
A tester ran and traced the first two seeds. The other four were run by someone who wrote some of the fixes.

The short check of one download while three first hops die now fails, and the check is wrong. Its user dials the only exit before she chooses two hops, so it needs N27. With two hops from her first start it passes.

## Two seeds at 0bf44a7

Someone who wrote none of the code ran the outside check unchanged, once for each seed. Both failed, and each caught all 37 planted faults.

| Seed | Bugs | False alarms |
| --- | --- | --- |
| 30101 | `P5` twice ([N154](bugs/bug-n154-reset-without-a-revocation.md)). `P5` twice more for slow uploads, probably the limit on a relay whose pay is held, which was not isolated. | `STALL`, `MONEY` |
| 30102 | `STALL` four times, for 33 to 49 s at 5% loss ([S5](bugs/bug-s5-shrinking-link.md), [N4](bugs/bug-n4-cancelled-queue.md), [N120](bugs/bug-n120-crawling-exit.md)) | None |

Testers of that commit, and of each batch of fixes after it, found N132 to N174. Three more seeds, 30201 to 30203, were interrupted, and have no result.

## Two seeds at 7947c83

Someone who wrote none of the code ran the outside check unchanged, once for each of two seeds that were chosen beforehand, at a load of 16 to 140.

**No money was lost, doubled or made. Both seeds failed, each for one known bug and for false alarms.**

| Seed | Faults | Transfers, and those judged with the ledger hurt | Bugs | False alarms |
| --- | ---: | ---: | --- | --- |
| 33101 | 108 | 10,936, 2,665 | `STALL`: 36 s behind an exit at 400 kbps with 5% loss, beside an idle funded path ([N120](bugs/bug-n120-crawling-exit.md)) | `MONEY` |
| 33102 | 107 | 10,810, 2,038 | `STALE`: a second copy showed 1.2 MB too much, [a stated limit](wallet-machine.md#the-wallets-smaller-limits) | `MONEY`, `DIED` |

- **`MONEY`** is again the two-hop wallets' change, which went to the fees between the two readings: 60,061 and 60,030 in the first, and 59,903 and 59,893 in the second. Each pair is the alarm's sum, and the rise in the fees, to the unit.
- **`DIED`** is again a relay that drained after its disk had filled, and exited with status 1 and that error within 3 s of the fault's start.
- The judge caught 36 and 37 of its 37 planted faults. No transfer of 33101 could take the one for promise 5.
- The check limits `redeem_generations` to 52, so it says nothing of the default, and it never restarts the network.

A second judge read both records for what the first skips. No channel changed its terms or its closed total, came back once forgotten, or was forgotten early. No unhurt wallet paid more than it had signed.
Every statement's earnings were a sum of consecutive rows, and no upload was delivered twice, or answered without having arrived. It also found these:

- One stream was reset with no fault near. The check's site takes a short first read for a bad request, which is the likely cause: beside large uploads 2,286 of 8,387 first reads were short, and a site that allows for that saw no reset.
- One download in the long halt used up its exit's channel, and timed out. A client with an old disk was served 24 s after the ledger had returned.
- One small parked account was charged 1 MiB, [as the rules say](../docs/spec/ledger.md#accounts). A relay's statement covers only the life of its data folder.

## The other checks, at e72831c

Three testers and a reader of the changes found N175 to N196 at 7947c83, and three more testers attacked those fixes. Another ran the other outside checks on e72831c, once each, at a load of 20 to 110, and once 359.

| Check | Result |
| --- | --- |
| The main job, validators' crashes, cautious exits, a staker who never runs, UDP, pages, and the censor | All passed. |
| Shaped links | Passed. Plain links scored 0.97 to 1.02. |
| The 11 directed experiments | All passed, but in three of them the condition that they judge never arose: a paused send, forgotten dials, and crowded relays. |
| `long-split`, live | No violation, and every target met: catch-up 0.56, pay 0.995. |
| `behind-walls`, live | The same: first byte 3.2 s, recovery 5.0 s. Its share of honest pay was 1.005, which was not traced. |
| `busy-honest`, live | **No verdict.** It was stopped before its control had ended, so the checker said nothing. The main run met the 8 targets that need no control. |

At 7947c83 the validators' two simulations passed 1,000 fresh seeds each. With the data plane's last fixes, its simulation passed 400 fresh seeds, and 1 of 600 draws of `slowed-hop` [stalled](bugs/bug-s5-shrinking-link.md).

## Five seeds at 629298a7

Someone who wrote none of the code ran the outside check unchanged, once for each of five seeds that were chosen beforehand, all at once, at a load of 6 to 60.

**No money was lost, doubled or made. All five seeds failed, each for stalls on a congested link, which are known bugs.** Each caught all 37 planted faults.

| Seed | Faults | Transfers, and those judged with the ledger hurt | Bugs | False alarms |
| --- | ---: | ---: | --- | --- |
| 33201 | 105 | 10,457, 1,380 | `STALL`: 64 s, and 50 s with two hops, at 600 kbps with no added loss | None |
| 33202 | 108 | 10,291, 1,543 | `STALL`: 34 s at 400 kbps with no added loss | None |
| 33203 | 96 | 10,519, 2,068 | `STALL`: 67 and 31 s at 300 kbps with 5% loss. `STALE`: a second copy showed 4.1 MB too much ([N193](bugs/bug-n193-a-running-copy-counts-spent-credit.md)). | `DIED` |
| 33204 | 109 | 11,169, 2,165 | `STALL`: 65 and 46 s at 300 kbps with 5% loss | None |
| 33205 | 107 | 10,230, 2,148 | `STALL`: 62 and 48 s at 400 kbps with 15% loss | None |

- **The stalls** match [N120](bugs/bug-n120-crawling-exit.md), and [N4](bugs/bug-n4-cancelled-queue.md) for the two-hop user, but come on milder links than those were first seen on. Seven of the nine began before any of that user's applications had given up.
  There were more than at 7947c83, and no control was run. But the relay's code for carrying is unchanged, and no more transfers timed out in that trial: 24 to 44, against 36 and 56.
- In the stall of 64 s, a second funded path stood idle. By our reading, a site stays on its exit, only a connection that has said nothing or a TLS hello is tried elsewhere, and an overloaded path counts as failing only once in 8 timeouts.
- **`STALE`.** The copy did not count 8.9 MB that the other had spent on a channel which both knew.
- **`DIED`** is three relays whose disks had filled while the ledger was halted. Each drained, waited 5 s for its claims, and exited with status 1 and that error, within 8 s of the fault's start.
- Keys and phrases found every unit in all five. The check still limits `redeem_generations` to 52, and never restarts the network.

The second judge found nothing new. One stream was again reset at once, with no relay or client hurt, before the check's site had recognised it. A short first read at that site is the likely cause, and was not shown.

## Two more seeds at 629298a7, and what the check leaves out

Someone who wrote none of the code ran the outside check unchanged, once for each of two seeds that were chosen beforehand, at a load of 65 to 670.

**No money was lost, doubled or made. Both seeds failed: one for a known bug and a false alarm, and one for false alarms alone. A further trial found a new bug.** Each seed caught all 37 planted faults.

| Seed | Faults | Transfers, and those judged with the ledger hurt | Bugs | False alarms |
| --- | ---: | ---: | --- | --- |
| 34101 | 107 | 11,432, 2,600 | `WAIT`: 33 s, with five validators on 8% of a core ([N34](bugs/bug-n34-starved-validators.md)) | `MONEY` |
| 34102 | 119 | 11,021, 1,381 | None | `MONEY`, `DIED` |

- **`MONEY`** is again the two-hop wallets' change: 60,052 and 59,973, and 60,008 and 60,146. Each pair is the alarm's sum, and the rise in the fees, to the unit.
- **`DIED`** is two relays whose disks had filled while the ledger was halted. Each exited with status 1 and that error, within 9 s of the fault's start.
- Neither seed stalled for over 23 s on a funded path, at 600 and 400 kbps with 15% loss. The code is that of the five seeds above, so this does not clear [N120](bugs/bug-n120-crawling-exit.md).
- The second judge found nothing new. Three transfers of one user failed in a long halt, as her only channel ran out. One reset reached its application's writer and not its reader.

The check has no wrong clock, lying node, upgrade or restart of the network. So the first four of these trials were added to its load and its judge, in two runs. The rest had small networks of their own.

| Trial | What it showed |
| --- | --- |
| Every client's, relay's and prober's clock, and one validator's, wrong by 90 s to 57 years, with and without kills | No transfer failed but around those kills. That run's only alarm was `MONEY`, again the change, to the unit. |
| One validator run twice with one key, across 12 partitions | Both copies voted, and no epoch or channel read differently. No node forged anything. |
| A rolling upgrade to `next-version.patch` under kills, with half of the other nodes left behind, and then an old and an empty disk | Nothing was lost, and the laggard stopped with status 1. The 78 `P2` alarms are version 2's fee: all 113 rows fit their own version's rule. |
| Then a restart from two survivors of four, under load, and more faults | The exports agreed, `verify` passed, and keys and phrases found every unit. One `EARLY` compared a height of the new log with the old log's last. |
| **One validator of four down, and another's clock 3 s, 10 s or an hour slow** | **No epoch settled, for as long as we watched (40 to 190 s), and `/health` was 200.** Either fault alone, or 1 s of error, did not stop them, and they resumed once the clock was set. |
| One validator's clock an hour fast | With 10 s epochs, 3 of 6 had scores withheld or cut to a third, against none of 6 without it. With 30 s epochs, none of 9 did. |
| An exit's `allow_ports`, and `deny_hosts` under 13 spellings, by TCP and UDP | Nothing reached a forbidden address. |
| Memory, over 69,000 connections in 200 s | The client and the relays stayed at 6 MB of anonymous memory. In the longer runs relays reached 24 MB and validators 177. Validators were still growing slowly, so this shows no bound for them. |

The new bug, [N214](bugs/bug-n214-slow-clock-beside-a-dead-validator.md), broke rows 43 and 79 of [the list](bugs/promise-list.md), though the founding guide asks for clocks that are right to half a second.
By our reading, every block then needs the slow validator's vote, so only its own become final, and a grace needs `f + 1` leaders.

The list lacks these promises:

| Promise | Checked here |
| --- | --- |
| Clients, relays and probers keep the ledger's time, whatever their own clocks say (protocol). | Held |
| They go on working one version behind (operations). | Held |
| An exit keeps to its operator's ports and hosts, for UDP as for TCP (volunteer guide). | Held, but `allow_hosts` was not tried |
| A relay needs about 20 MB of memory (volunteer guide). | Held, at 30 Mbps |
| A payout is final within 5 s of its epoch's end (README's target). | No |
| A relay that slows its users loses them (design goal, promises). | No |
| A site keeps its exit (user guide). | No |
| After a restart, the old committee's keys certify nothing new (operations). | No |
| A prober goes on when one of its hosts dies (prober's guide). | No |

## The lab's scenarios at 629298a7

Each ran once, live, on a machine that other work kept at a load of 100 to 450.

| Scenario | Result |
| --- | --- |
| `busy-honest`, with its control | Every target met, and no violation. This one ran earlier, at a lower load. |
| `cheaters` at a quarter of its size, with no control | No violation, and no target missed. The ring lost money. Three of its kinds of cheat had nobody left to act them out, and one target had no measure. |
| Six relays of ten that pad their probes | The ring gained 0, with no violation. Void for CPU. |
| `bad-night` | Void for CPU, and stopped in its control, so the checker gave no verdict. The four targets that it measured were met. **One attack was reported to have worked,** 16 times: a relay did not end a session for a falling receipt. |
| [A quarter of Driftway](peak.md#a-quarter-of-driftway-after-the-fixes), synthetic | It recovered, with no violation. Void. |

**The falling receipt** moved no money, and by our reading it is a false alarm. The attacker had a receipt saved, and then attached without it. A relay that learns of that total only after the attach takes the channel back, and ignores receipts that cross that.
All 16 were the first attach of their channel, which is the only one that can meet this. The attacker now attaches with that receipt, and its falling one is judged as before. A tester read the change and agreed, but no log confirms the cause.

**The lab's test of a cheating relay** once failed on its share of pay, at a load of 100. A run that was paused for 220 ms of every 270 did the same, with no violation: starved probes give low scores, so pay was still held at the end.
Waiving that floor on a starved host would have made the test less strict, so it is unchanged. The relay's `only_a_member_of_this_epochs_committee_goes_first_and_only_on_its_own_channel` also needs its processors: it failed 6 runs of 16 at the lowest priority on a loaded machine.

## Three seeds at 5bb23095

Someone who wrote none of the code ran the outside check unchanged, once for each of three seeds that were chosen beforehand, all at once, at a load of 12 to 160.

**No money was lost, doubled or made, and no funded user stalled for 30 s. All three seeds failed: one for a wrong balance and a false alarm, and two for false alarms alone.** Each caught all 37 planted faults.

| Seed | Faults | Transfers, and those judged with the ledger hurt | Longest stall on a funded path | Bugs | False alarms |
| --- | ---: | ---: | ---: | --- | --- |
| 34201 | 103 | 10,700, 2,309 | 21 s | `STALE`: a second copy showed 532 MB too much, for about 2 s ([N193](bugs/bug-n193-a-running-copy-counts-spent-credit.md)) | `MONEY` |
| 34202 | 102 | 10,954, 1,740 | 15 s | None | `MONEY` |
| 34203 | 105 | 10,719, 1,748 | 25 s | None | `MONEY`, `CUT` |

- **`STALE`** is a new case of N193, and breaks row 26 of [the list](bugs/promise-list.md). One copy returned 512 MiB of their notes to the account. The other then showed both the risen account and those notes, until it recovered.
  By our reading, a rise with no new nonce passes for a payment from outside, so an idle copy would stay wrong for longer. It was seen once, and not repeated.
- **`MONEY`** is again the two-hop wallets' change: 59,878 and 59,966, 59,938 and 59,879, and 60,038 and 60,005. Each pair is the alarm's sum, and the rise in the fees, to the unit.
- **`CUT`** is as in 29203. The check's own origin gave up after 90 s and closed cleanly, and the application got exactly the 421,400 bytes that it had sent.
  But that user's session stayed at about 2 kB/s for 33 s after the congestion had ended, while its relay served others fast. That breaks no row, and was not traced.
- All three seeds drew 600 kbps for `congested`, two with 15% loss. The two seeds before, without [N120](bugs/bug-n120-crawling-exit.md)'s second fix, did not stall either, so this does not show that it works. In that trial 19, 14 and 9 transfers timed out, against 24 to 44 in the five seeds above.
- Relays waited at most 14 s for their pay with validators starved, and 8 s after outages in a row.

The second judge found nothing new. Two downloads timed out when their exit's channel was spent with the ledger away. Five resets reached an end's writer and not its reader.
One stream was again reset at once, before the check's site had recognised it. The only statements that differed from their rows were those of relays whose disks had been wiped.

No other row that the check covers was broken. It still has no liar, wrong clock, upgrade or restart of the network. It has not run on the fixes that landed after 5bb23095.

## Five seeds at 9b62a83c

Someone who wrote none of the code ran the outside check unchanged, once for each of five seeds that were chosen beforehand, all at once, at a load of 10 to 210.

**No money was lost, doubled or made, and no funded user stalled for 30 s. Two seeds passed. One failed for a balance that was too high and for false alarms, and two for false alarms alone.** Each caught all 37 planted faults.

| Seed | Faults | Transfers, and those judged with the ledger hurt | Longest stall on a funded path | Bugs | False alarms |
| --- | ---: | ---: | ---: | --- | --- |
| 34301 | 103 | 10,997, 1,815 | 25 s | None | `P5`, `STUCK`, `MONEY` |
| 34302 | 117 | 10,613, 1,759 | 24 s | None | `DIED` |
| 34303 | 106 | 11,316, 1,993 | 20 s | `STALE`: 2.5 MB too much after a kill | `P5`, `CUT` |
| 34304 | 113 | 10,406, 1,790 | 21 s | None | None |
| 34305 | 107 | 11,159, 1,509 | 18 s | None | None |

- **`STALE`** breaks row 26 of [the list](bugs/promise-list.md). A killed client forgot its last 2.5 MB of receipts on one channel, [a stated limit](wallet-machine.md#the-wallets-smaller-limits). But it still counted them as its own for over a minute after the ledger had them, until that channel closed. The ledger was halted for 36 s of that.
- **`P5`** is the stream that is reset at once, and its cause is now shown. In 34303 a passive tap saw 8 bytes of the 12-byte request arrive, and the check's site reset the connection 0.6 ms later. That was the only short first segment of over 3,500. The one in 34301 looks the same, but came before the tap.
- **`STUCK`** is a validator that left, as it had been told to, just as the check began to wait for every member's health. It followed the log, and rightly answered that it was no longer a validator. That wait cost the seed two minutes of random faults.
- **`MONEY`** is again a two-hop wallet's change. Its 59,841 units are the alarm's sum, and the rise in the fees.
- **`DIED`** is two relays whose disks had filled. Each exited with status 1 and that error, 7 s after the fault's start.
- **`CUT`** is as in 29203. The check's own origin gave up after 90 s and closed cleanly, and both applications got exactly what it had sent.
  **But that user's session stayed at about 1 kB/s for 53 s after the congestion had ended,** while its relay carried 3 MB/s. Two small downloads in 34305 ended as late. That is within row 42's 60 s, though not by much, and was not traced.
- Three seeds drew 300 kbps for `congested`, one 400 and one 600. At 629298a7 all five seeds stalled, on like links, so this supports [N120](bugs/bug-n120-crawling-exit.md)'s second fix. Still, 7 to 41 transfers timed out in that trial.
- Relays waited at most 6 s for their pay with validators starved, and 11 s after outages in a row.

The second judge found nothing new. Eleven resets reached an end's writer and not its reader. The only statements that differed from their rows were those of relays whose disks had been wiped, garbled or rolled back.

No other row that the check covers was broken. It still has no liar, wrong clock, upgrade or restart of the network, so it says nothing of the newest fixes for those.

## Five runs on format 2

The outside check ran unchanged, on seeds that were chosen beforehand, by someone who wrote none of the code. Each run caught all 44 planted faults. It founds no witnesses, and its epochs are too short for a census.

| Commit | Seed | Cores | Verdict |
| --- | --- | --- | --- |
| bb4cfca2 | 7101 | 3, shared with the next run and with devnets | 41 violations |
| bb4cfca2 | 7102 | The same | 55 violations |
| 6b195ddd | 7101 | 3 | `REPAIR`: [N228](bugs/bug-n228-slow-stop-after-a-reset.md) |
| 6b195ddd | 7103 | 4 | Held |
| 6b195ddd | 7104 | 4 | `REPAIR`: N228 |

None showed a wrong byte, a changed epoch or a double payment. The first two were starved: the check missed channels' last reads, which explains 13 of their 15 `MONEY` lines exactly. Two small ones, and 4 MB under
`PROBES`, are unexplained. Most of the rest were slow uploads and recoveries. 7101 was run again to test that, and none of its 41 came back; but the build differed too. 7102 was not run again.

Trying the new features by hand found more than the seeds did:

| Fault | Now |
| --- | --- |
| One dead witness halted the ledger, if another had lagged before a power cut | Fixed |
| `send --id` paid twice once a link to the key was gone, or its history was zeroed | Fixed. An older copy of the folder is a stated limit. |
| A stop within milliseconds of a write cut the upload | Fixed |
| Receipts that came back after a lost disk did not count towards the quota | Fixed |
| `verify` called an epoch lost whose only holder was down | Fixed |
| With no witnesses, emptying forked validators halts the ledger once relays have used the fork | Open. The runbook calls for a declared loss, which is untried for this case. |
| A list that was cut short does not resume after an edited copy was refused | Open |
| A witness's id of zeros, and `public_address = "0.0.0.0:443"`, are accepted | Open |

The review of changed tests found these less strict: N142's model now assumes that users leave; a stopped wallet's balance is checked only as an upper bound; N81's test names witnesses; and the
simulation's `Metering` check allows every relay one unanswered download when it runs the proxies. Tests of a key that is moved, of a failed join beside another client, and of a killed command that pays late were deleted and not replaced.

## Purses and eras

The outside check ran unchanged, once for each of three seeds that were chosen beforehand, by someone who wrote none of the code. Each run had 3 cores of a busy machine.

| Commit | Seed | Faults | Verdict |
| --- | --- | ---: | --- |
| f418ff6a | 7201 | 122 | **Failed:** `STOCK` and `STALE` |
| 2ad22c66 | 7202 | | **Failed:** a two-hop user hung ([N233](bugs/bug-n233-no-private-exit-after-a-recovery.md)). It was stopped after 30 minutes, before its money was counted. |
| 2ad22c66 | 7203 | 128 | Held |

7201 and 7203 found every unit, and caught all 44 planted faults. No seed has run on the fixes after 2ad22c66.

- **`STOCK`** is the product's fault, [N229](bugs/bug-n229-credit-that-cannot-be-sent.md). A user of 45 MB held 1.2 GB that she could not send. The stock of notes ignores what purses hold, and nothing goes back.
- **`STALE`** is 2.4 MB too much, while a second copy spent on channels of its own. That is [a stated limit](wallet-machine.md#the-wallets-smaller-limits), which the check does not allow for.
- **In 7202** the two-hop user had `no private exit` from 397 s on, through every restart. She had dialled two of the four relays at the start, and a third when those were down. Then her wallet and one copy of her log of dials were garbled.
  The fourth stopped being an exit at the next start, 110 s before she first dialled it. A recovery does that to a channel that the log does not know as an exit's, but the copy beside the key was not garbled, so this may be a bug. It was not traced further.

### By hand

These ran on devnets of real processes, first at f418ff6a.

| Tried | Result |
| --- | --- |
| 48 kills of four newcomers as they joined and opened channels, 10 during gifts and 10 during redemptions | Only fees were spent, and each `id` made one gift |
| Restoring those wallets from their phrases; two devices draining one phrase | Nothing was lost or doubled |
| Six wallets of e217baac: killed in the sweep, swept by two copies at once, or found by phrase | Each lacked only 1 to 4 MiB of fees |
| A join, an eviction and a restart with two newcomers | An old invitation, a phrase, a sleeping client and an old network file all worked |
| 14 epochs' ends, with up to 2 of 7 validators killed or frozen | Paid in 1.1 to 2.4 s, with every receipt in its own epoch |
| Malformed requests and answers at the HTTP proxy; wrong passwords; bad JSON | Refused clearly. Nothing behind a request reached the site. |
| `--tun` with tied sockets, IPv6, bad DNS, dead relays, a second client and kills | No leak, and the routes came back |

| Fault | Now |
| --- | --- |
| After a restart, only the first relay in a prefix could ever be listed. Validators cached its certificate without the era. | Fixed, and tried again at 2ad22c66 |
| A relay refused a renewal that another device had shown first. Both devices then stalled, with 2 to 4 MB in that channel. | The same |
| After a declared loss, a wallet called an undone gift spent, and an undone `send --id` paid | [Fixed](bugs/bug-n231-outbox-after-a-declared-loss.md), and tried again at bcc3c461 |
| If a declared loss undoes a renewal, the relay's receipt exceeds the deposit and is refused whole. One was unpaid for 45 MB that the deposit covered. | Open: N232 |
| A client ran on after its TUN was deleted. An empty phrase in JSON made a new wallet. | Fixed. Only the first was tried again. |

`old_data.py` and `main_job.py` passed at f418ff6a and 2ad22c66, the first also at bcc3c461, and `field_cases.py` at f418ff6a.
**`rollback.py` failed there in one trial of eight,** before any disk was restored: it saw no three new epochs in the 120 s after a brief freeze of all validators. The eight devnets shared 4 cores with a ninth, and it keeps no logs. On bcc3c461, with 25 cores, all eight held.
69 such freezes gave no stall, so that is unexplained. That trial alone held at 2ad22c66.

### Weaker tests

- The four months' wallet may hold 768 MiB in notes and purses, up from 516. The guide's bound went from 540 to 800 MB, and the two tests that a surplus does not pile up are gone, with nothing in their place.
- A restore may show one unspent note, which may then go into a purse. Four tests used to forbid paying with any note that was shown. It is a stated limit.
- The wiped validator's double spend is now sent through a healthy validator while the wiped one lacks its nullifiers. Only its supply is checked then.
- Two tests of a taken gift now take it before the halt, and not after. A new test has the old order, and accepts either taker.
- The test of a client that was off no longer outlasts its passes. The test of a stopped prober no longer needs `returning` credit, though a new wallet test collects late change.
- The test of colliding lookups of nullifiers has no successor, since their ranges are gone.

Since [refunds](refunds.md), the first is strict again at 512 MiB, and the last has a successor. The wiped validator is sent the double spend itself, and its account is checked. The other three stand.

The other deleted tests were of generations, parking, markers, deposits, renewed passes, proposers' words and kept-alive proxy connections. Their scenarios have tests on the new design, or cannot arise in it.
That was judged by names and by the changed assertions, and no test was run. No test newly expects a failure, and those of N34, N168 and N185 no longer do.

## Lanes, refunds, campaigns and swaps

The outside check ran unchanged, once for each of three seeds that were chosen beforehand, by someone who wrote none of the code. Each run had 3 to 5 cores of a busy machine, and shared them for a time with the trials below.
It tries no mirror, campaign, swap or restart of the network.

| Commit | Seed | Faults | Longest silence on a funded path | Verdict |
| --- | --- | ---: | ---: | --- |
| 57b0a1de | 7301 | 115 | 25 s | Held |
| 8398476d | 7302 | 129 | 21 s | Held |
| 8398476d | 7303 | 125 | 54 s | **Failed:** `STALL`, four times |

All three found every unit, and caught all 44 planted faults. No seed has run on the changes after 8398476d.

- **Three stalls are the product's, and are open.** Nine users were left with one relay, whose link fell to 300 kbps with 5% loss, under a second after it had started. Three got nothing for 36, 47 and 54 s.
  That is the case of [N120](bugs/bug-n120-crawling-exit.md), though its simulated worlds now pass. The link was full for all 75 s with packets of 95 bytes on average, and dropped 21,921 beside the 29,714 that it passed.
  So it carried little payload. One of those users had a session throughout, and another waited 39 s for one. What the small packets were was not traced.
- **The fourth is partly the check's.** In a halt, a download used up its channel and waited until its application gave up, after 20 s. That application then asked for nothing for 12 s, and its next request was served at once.

### By hand

These ran on real processes in network namespaces, once for each build that they were tried on, from 57b0a1de to 8398476d.

| Tried | Result |
| --- | --- |
| Four wallets collected through kills, a lost folder, a second device and two new eras | No note was left. Beyond their bytes, they lacked the ledger's fees to the unit. |
| `send --id`, a campaign, a reclaim and a renewed channel, across a declared loss | Each undone payment was made once. The relay saved the whole restored deposit. |
| Campaigns of 3,000 to 20,000 that were killed, lost their file, expired, or ran on two machines; 270 gifts redeemed during a reclaim or an expiry | Each was paid for once, and went to one taker or back |
| Four sponsored stakes, with `relay init` killed | Spending one was refused, and the sponsor lost only the fees |
| A user's relays and all validators blocked, with a listed mirror, a pinned one, SOCKS5 or an HTTP proxy | Back in 1 to 19 s, with no detour before. Blocked relays said so, and validators listed them. |
| UDP cut each way, flapping, lossy, reordered, repeated and garbled; a dead link; a dead first hop | No wrong byte in over 4 GB. With one hop and no reset, what was signed was within 4 bytes a megabyte of what the trial counted, which leaves out its own 8-byte answers. |
| Swaps on `anvil`: paid too much, too little, twice or in parts; either side killed; a halt at the claim; a lost disk | Every token was paid or refunded. The 30 hours after which credit returns were not waited for. |

| Fault | At 8398476d |
| --- | --- |
| `wallet collect` never worked while the client was stopped | Fixed, and tried again |
| When only datagrams of over 900 bytes were dropped, a one-hop user got nothing for 42 s, and then lost every connection | The same: the pause is 0.7 s |
| With UDP policed to 20 kB/s, a two-hop upload stayed at 0.3 Mbps, with a gap of 12 s | The same: 5.5 Mbps |
| `wallet sell` with no `--id`, killed and run again, sold again: four sales for one | The same: 11 kills made one sale |
| Two users of four were still offline after 120 s with a working detour, when 9 or 10 of 12 relays were blocked. By the code, two fruitless passes stopped purchases for 36 epochs. | Fixed. Four of four were back in 14 s, though we did not see whether any drew two such passes. |
| If the way to one relay is down for 4 s in mid-transfer, its connections are reset at 2.7 s. The old session lost none. | Kept, as [the price](failover.md#a-dead-exit) of leaving a dead exit in 3 s |
| After a declared loss, a statement calls what was signed beyond the restored deposit "In flight or cancelled" | [Fixed](walk-through.md) |
| Once, after a policer had been lifted, a dead first hop stalled transfers for 11.6 s. In six other tries the longest gap was 3.9 s. | Not traced |

The machine's firewall could not send resets, so forged ones were not tried.

### Changed tests

These were judged by reading them, and none was run.

| Test | Verdict |
| --- | --- |
| `a_lying_tenth_of_the_stake_gains_its_friends_little_and_cuts_nobody` | **Changed workload.** The ring claims 0.46 of its link, not 0.5, and the floor of 1.1 became one against what it sent. The cap of 1.35 stays, with a new one on the gain. |
| `where_probers_lack_the_rate_the_census_is_void_and_says_so` | **Weaker.** It has 11 relays, not 8, so a narrow shortfall is untested. |
| `a_download_begins_with_small_packets` | **Weaker.** It allows 2,800 bytes, not 2,048, and reads behind a slow hop. |
| `bursts_are_held_only_if_the_busiest_connection_shares_in_the_loss` | **Weaker, with its rule.** A hold takes three periods of loss, not one. |
| The client's resumption tests; `a_deal_takes_one_request_and_two_validators_that_agree_even_in_a_halt` | **Slightly weaker.** The first wait 10 s for a move to show, and the second for a deal before the halt. |
| The checker's `TakesNoteTwice` | It moved to a second purse, which left a double count in one purse unplanted. `CountsNoteTwice` was added after this review. |
| The lab's double spend | Its first rewrite let one purse afford two channels honestly. Each spend now takes the whole note, which is as strict. |
| The ledger's tests and model of notes | As strict, under the new rule that a purse may carry a note again |
| Seven guards of the old session, and two floods of a relay | Deleted or weakened with HTTP/2, and brought back after this review |
| Tests of replays, frame sizes, the flight window and unequal shares | Gone with their code. By their names, the multiplexer's tests have the scenarios. |
| `a_path_that_drops_full_packets_carries_shorter_ones`; the swaps' model; the outbox after a loss; the other ports to the new session | As strict |
| Two simulated worlds that were known to stall; four months' stock; the payout's wait; an epoch's last receipts; the wiped validator's double spend | Stricter |

## Five seeds at a16d66dd

The outside check ran unchanged, once for each of five seeds that were chosen beforehand, by someone who wrote none of the code. They ran side by side on 14 cores, at times beside the smaller checks below.

**No money was lost, doubled or made, and no epoch changed. One seed passed, and four failed: one for a new bug that breaks promise 5.** Each found every unit, and caught all 44 planted faults.

| Seed | Faults | Transfers | Longest silence on a funded path | Verdict |
| --- | ---: | ---: | ---: | --- |
| 7401 | 118 | 12,178 | 18 s | **Failed:** `P5` three times, and `REPAIR` |
| 7402 | 129 | 11,309 | 20 s | **Failed:** `STALE` |
| 7403 | 124 | 10,845 | 24 s | **Failed:** `DATA` |
| 7404 | 118 | 11,024 | 22 s | **Failed:** `FEES` |
| 7405 | 123 | 11,153 | 27 s | Held |

- **`P5` is the product's:** [N290](bugs/bug-n290-bulk-stops-with-the-other-first-hop.md). A two-hop user's bulk stood still for 47 s with nothing hurt. A few short bytes passed, so it counts as no silence.
- **`DATA` is not explained.** An application's UDP socket got a datagram that it had not sent. By the byte counts, all that it had sent had already come back whole, so this was an extra one and no changed one.
  That socket takes datagrams from anyone, and the check keeps neither the sender nor the bytes. An exit's sockets are connected, so we suspect a stray packet to a reused port, 4 s after a long block had ended. But one try at making a relay send such a packet gave none. A datagram of another flow is not ruled out.
- **`STALE` is a stated limit.** A client was killed and its disk garbled, just after a second copy had run. It showed 3.9 MB too much, and was right 17 s later. Its balance says "at most" for that reason.
- **`FEES` is real and small.** A two-hop user bought 9 passes, where the check allows 8. A pass lives for 270 s there, and she bought 8 or 9 in every seed, against 6 to 8 for a one-hop user with her habits. We did not trace the difference.
- **`REPAIR` is the check's.** It gives a stop 60 s, and a client now takes up to 5 minutes to deliver an upload. Of this one's 788 kB, 230 had crossed a crowded link of 600 kbps, and more was arriving when the check killed the client.

`main_job.py`, `old_data.py` and `censor.py` passed on that commit. So did all 8 trials of `rollback.py`, with and without `--data-only`.

### This round's features, from a record

These added four witnesses and further faults to the outside check's own load and judge, once each, at 2ab81ff9. The first four rows were one run, of 49 faults and 5,578 transfers. It passed, found every unit, and caught all 44 planted faults.

| Trial | Result |
| --- | --- |
| UDP dies each way, and flaps. Then a tenth of users' packets, TCP and UDP, are overtaken. | No wrong byte, and no funded transfer failed |
| Each witness in turn has an empty, old, garbled or full disk. Two are killed, and two cut off. All four get old disks. Three validators and a witness do, while the fourth validator and another witness are away. | With two away, validators said `unwitnessed`, and the log stood still. The restored ones waited. All was well within 14 s of each fault's end. |
| One witness cosigns false chains and heights, shows forged and old heads, and gives back spoilt blocks. Meanwhile all power is cut, and then three validators of five, and then all five, get disks that are 25 s old. | Nothing went back. With every disk old, the log went on within 16 s. |
| Three changes of era, with a partition at each of their four steps. Two relays, two probers, three users and a witness are cut off for the first two. | Each took 38 to 53 s, and those nodes were well 2 s after they were let back |
| The upgrade from e217baac under load, while a validator and two relays are cut off. They are let back while they still run the old program. | Every unit was found. Users got nothing for 33 s, until the new log began, and three for up to 87 s. **The judge failed it,** with 295 `P3`: it hashes whole answers, and old epochs' JSON gained `era`, `dealt_bps` and `census`. No old field differed. |
| 48 purchases and 25 sales on `anvil`, under 32 kills, lost disks and partitions, with the selling command killed throughout. At a16d66dd, 42 and 28. | By a judge of our own, every token and every customer's credit was exact. The exchange paid up to 4 MiB beyond its locks' fees, which we take for its offers' fees. |
| [Censuses in eight kinds of outage](census-attacks.md#outages-on-real-programs) | Each was void, or cut only a relay that was itself away |

### The older scripts, at 2ab81ff9

| Script | Result |
| --- | --- |
| `operators.py`, `known_gaps.py`, `crashes.py`, `ghost.py` | All cases passed |
| `directed.py` | 14 of 15. **`crowded_relays` failed,** with a silence of 35 s ([N120](bugs/bug-n120-crawling-exit.md)). After its fix there was none over 10 s. |
| `commands.py` | 11 of 12. **After a join in a halt, a phrase was refused.** That is right, since validators had kept the gift's transfer, and the key had its credit. But the page had said "That did not work", which is mended. The script still expects that nothing was sent. |
| `restart_pass.py` | **Failed in its set-up,** which exports at unequal heights. A copy passed that stops the witnesses 20 s sooner, and names them in the plan. |
| `flood.py`, on 3 cores with IFMA | **Failed:** 28,700 receipts a second, at 3.2 times bare verification, with a quarter logged twice. No promise was broken, and a validator took 0.9 GiB. |

### Changed tests

We read the changes to code and tests from 2ab81ff9 to a16d66dd, in the longest diffs only in part, and found no test weaker.

- `a_lying_tenth_of_the_stake_gains_its_friends_little_and_cuts_nobody` has its floor of 1.1 and its first claim back. **Its workload then changed after a failure:** one link read 1.099, so it has three. Each is held to the cap, and their mean to the floor. We accept that, since the floor only shows that the attacker bites.
- `where_probers_lack_the_rate_the_census_is_void_and_says_so` has 8 relays again, at a fixed pace, so it tests a narrow shortfall.

## Three seeds at f7913a18

The check was repeated after [N290](bugs/bug-n290-bulk-stops-with-the-other-first-hop.md) and [N310](bugs/bug-n310-rolled-back-as-an-era-begins.md) were fixed, in the same way, on 8 cores. **One seed passed.** Each found every unit and caught all 44 planted faults, and none reported a broken numbered promise or a wrong byte.

| Seed | Faults | Transfers | Longest silence | Verdict |
| --- | ---: | ---: | ---: | --- |
| 7411 | 126 | 11,149 | 20 s | **Failed:** `REPAIR` and `FEES` |
| 7412 | 118 | 10,810 | 19 s | **Failed:** `REPAIR` |
| 7413 | 121 | 10,837 | 16 s | Held |

- **`REPAIR`** is as in seed 7401. The check gives a stop 60 s, and the client was still delivering uploads over 300 or 400 kbps.
- **`FEES`:** a two-hop user bought 12 passes, where 11 were allowed. A pass for each of her two purses would give that, but we did not confirm it.

A review of the fixes found two gaps. N290's could close a session's last working lane; 6ee5038f mends that, with no test of its own, and came after these seeds. N310's entry has the other.
