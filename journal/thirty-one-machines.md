# Driftway on 31 machines

## The question

The short grace, the rounds, homes and purses had only run with 31 validators sharing 32 cores, and every such run with a real load was void. One machine cannot say:

1. With a machine for each validator and Driftway's rates, is the payout wait under 2.5 s, and under 5 s with the next leader or ten validators gone? If not, where does the time go?
2. What does a validator spend its cores on, and what will bind at five times that?
3. Does a flood reach 1,000,000 receipts a second, and if not, are blocks full?
4. How many hosts does the load take?

The first run missed the wait, and showed why. That left a second question: do the changes below hold at five times Driftway, and what binds there?

Every host had 8 virtual EPYC cores with IFMA. They were joined by tunnels, which took 0.4 to 1.5 cores of each, and other tenants took up to half of some. **Each figure is one run, old and new were on different hosts, and neither scenario was run whole.**

## Driftway, shortened

    tollgate-lab run scenarios/driftway-31-short.toml --form full --no-control --tune params.committee_seats=3 --hosts … --host-index N --out DIR

That has all of Driftway's users, relays and rates, in three epochs of 180 s. Committees of 3 keep the probes to as many a second, so an epoch has a third of the reports. It is too short for `cheater_score_ratio`.
"Before" is the commit "journal: record N233, and the last checks", with epochs of 150 s and the crowd's first 30 s. Neither run broke a promise, and neither was void.

| | Target | Before | After |
| --- | --- | --- | --- |
| Payout wait, 99% and longest: calm | 2.5, 5 s | 2.38, 2.41 | 1.79, 1.89 |
| The next leader killed | | **2.63**, 2.67 | 1.89, 1.92 |
| Ten cut off, 20 s before the end | | **3.02**, 3.06 | 2.16, 2.17 |
| First byte, 95%, at 4,167 newcomers a second ([crowds](crowds.md)) | 5 s | **51** | 4.2 |
| `honest_pay_share`; `scored_share` | 0.99; 0.95 | 0.999; 0.994 | 0.998; 0.997 |
| A validator's memory | 3 GiB | 2.1 | 2.6, with four times the crowd |
| Its cores, mean and peak | | 2.6, 6.3 | 2.5, 6.3 |
| Logged twice | | 0.1% | Under 0.1% |
| The load's cores, mean | | 21 | 21 |

The scenario's 99% is over all epochs, so the epoch with ten gone must meet 2.5 s too. We had read its target as 5.

`surge.toml` ran whole on 9 hosts, not void and with no violation. Its wait was 3.3 s at 99%, its first byte 2.0 s, and every target was met.

### Where the time went

| Milliseconds after the end, in calm | Before | After |
| --- | ---: | ---: |
| The last claims | 24 MB | 9 MB |
| They are executed, at the median validator | 1,350 | 1,000 |
| The settling block is proposed | 1,860 | 1,180 |
| It is final; and executed | 2,070; 2,190 | 1,390; 1,470 |

- **Relays left the end 3.3 s of receipts.** They now make four last calls and leave 0.9 s. That is the second row, or 0.35 s.
- **Two rounds of words followed the slowest validator's execution.** A signature now names the proposed block that completes its signer's claims, and the members that it waits for, and the settling block is [checked against both](../docs/spec/ledger.md#when-validators-end-the-grace).
  From the second row to the third fell from 0.51 s to 0.18. Validators signed before execution 2 times of 31 in calm, 24 of 30 with the leader killed, and 21 of 21 with ten gone.

| Other ways to sign sooner | Why they were not built |
| --- | --- |
| Name batches, and not a block | It saves a trip more. But a signature must name the peers' batches that carry its backups too, which is 300 kB in a block. |
| Sign with no condition, once the block is notarized | A lying leader can have a notarized block skipped, and a second can then settle without it |
| Voters check the conditions | One that has just taken a snapshot cannot, and a liar could then make honest leaders' views fail |
| A cutoff under 1 s | It is what a slow relay is promised |

The price is slack. A claim that came 1.3 s after the end used to be paid in its epoch by luck, and now is not. In the calm epoch above, the last claim was proposed at 0.78 s.

## Five times Driftway: it fails

This was one epoch of 360 s with committees of 5 and no crowd, on 22 hosts of load. It had the changes above, but not those to [the mint and to hedging](crowds.md). The load's hosts were full too. We stopped it 40 s after the end, when **the epoch had not settled**, so the checker did not run.

| Stage | What happened |
| --- | --- |
| Most of the epoch | A validator used 5.7 cores: BLS 1.9, Ed25519 and X25519 1.4, the kernel 0.8. It answered 7,000 requests a second, three times what Driftway's run foretold. Blocks came 3 times a second, not 8. Memory was 4 GiB, and 5.3 during a snapshot. |
| At 80% | Every prober sent its reports at once. Mempools held 200 MB, and the ledger's thread was busy 90% of the time. |
| Ten were cut off | Two others had lost a third of their cores to other tenants, and were 50 and 100 blocks behind. They went on serving, and did not catch up. The log needed their votes, and stopped. Memory reached 6.6 GiB. |

Three changes followed, and **none has run at that size**:

- Probers spread their first reports over 54 s.
- A draw has an index of its relays. Searching for them was a quarter of a core, on the ledger's thread.
- A validator that a busy log has outrun by 36 blocks answers `CatchingUp`, so that its callers go elsewhere. No test covers this one.

## The flood

`flood --channels 4000000 --relays 40000 --validators 31 --validator-rtt-ms 200`. Both were stopped before the channels were read back. The figures are the median validator's.

| | Target | Before | After |
| --- | --- | --- | --- |
| Saved a second | 1,000,000 | **485,000** | **457,000** |
| The host's CPU for a receipt, with its tunnel | Twice bare, or about 7 µs | **10.5** | **9.1** |
| Of that, the ledger's thread | | 1.3 | 0.9 |
| Logged twice | 5% | 4.2% | 3.3% |

Blocks are full from the third second on, and come 4.3 times a second, which is 690,000 receipts. The first two seconds save little, since every batch is being checked and none has a quorum yet. Hedging makes the one host of load send each claim three times.

| Tried | Outcome |
| --- | --- |
| Blocks of 32 MiB (the commit "validator: let a block weigh 32 MiB") | Removed, and never run in a flood. At 9 µs, 8 cores stop at 880,000. It doubles what a lying leader can ask for, and failed the test of that. |
| Other threads find a block's records, and hash its outcomes | Kept: the third row |
| The settling block credits, hashes and lists side by side | Kept, with no clear gain. For 40,000 relays its median was 58 ms, against 80. For 200,000 on 8 cores without IFMA it took **152 and 159 ms**, against 99 and 205, with the same roots. The target is 100. A third of the samples in it were page faults. |
| A deal asks only whether its first few relays are fresh | Kept, and not timed by itself. A deal had taken 0.5 ms, in 512 lookups, and now makes about 260. |
| Smaller mailboxes in Commonware, which fills them at the start | Kept. A small validator takes 0.21 GiB, against 0.29. |

## The pay of 0.68

[It](quorum-grace.md#with-31-real-validators) was the scenario's fault. Its 8 probers have time for 1,920 of the 6,400 probes in an epoch of 20 s, so most scores were withheld and their pay held. With 4 validators and no fault the share was 0.74, and with 40 probers it is 1.000.

## Two lying first choices

Nothing was changed. With 10 liars among 31, one relay in 10 asks two of them, is paid an epoch late, and then prefers the validator that answered.
A third copy before the cutoff makes that 1 in 37, for half as many requests again. Only `f + 1` copies end it.

## What is left

- **Memory will probably miss 3 GiB in the whole run.** The level was 2.05 GiB after 540 s, and grew by 0.3 to 0.5 MB a second. A snapshot adds 0.5 GiB for some seconds, since it keeps every page until it has written all. Free each page as it is written.
- Five dead leaders in a row, just when the settling block is due, would add 0.7 s. Keys are drawn afresh, so that will happen in a few runs of a hundred.
- For five times Driftway: X25519 and single signatures on portable code are a core, and under 1% of batches are vouched for outside a flood.
- In a flood, check the oldest batches first while nobody lies, so that blocks fill sooner. Its third more memory, and the 21% logged twice in a backlog of 35 s, were not looked into.
- `bad-night` was not run.
- [The lab's page](../docs/lab.md#on-many-hosts) has the hosts to allow. A whole `driftway-31` on 10 + 31 takes 45 to 65 minutes.
