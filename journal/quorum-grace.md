# A payout wait that does not grow with the committee

This replaces the grace of [end-of-an-epoch](end-of-an-epoch.md), and the timeouts of [graces-and-views](graces-and-views.md). [The validator's page](../docs/spec/ledger.md#when-validators-end-the-grace) has the rule as it is.

## The problem

With 31 validators up to 200 ms apart, payouts took 4.5 to 6.3 s, and 7 s with the next leader killed. With ten cut off, some relays were paid an epoch late. The wait had four parts:

| Part | Before | Now |
| --- | --- | --- |
| Relays learnt the time from checkpoints, so they sent their last claims late | 0.5 to 0.8 s | One trip |
| The least grace | 2 s | 1 s, which includes the line above |
| `f + 1` leaders in turn | 1.8 s | Two trips, and the wait for a block |
| Finality, the certificate and the answer | 0.5 s, and 0.23 with witnesses | The same |

The floor is 0.7 s if every relay's first try reaches an honest validator. No validator can tell a relay with nothing to claim from one whose validator sits on its claims, so the grace must always leave time for a second try.
That is a trip, a hedge delay of 0.45 s and another trip, which makes the floor about 1.25 s.

## Who ends a grace

| Option | Verdict |
| --- | --- |
| No grace: 0.8 s | No. A payout must cover every receipt of its epoch. |
| A fixed grace: 1.8 s | No. One lying leader could end it on an empty block, and overload would not extend it. |
| Voters refuse a settling block until they are clear | Not built. It needs no signatures, but liars who tell the leader one thing and voters another make every honest leader's view fail. |
| `f + 1` signatures | Not built. With `f` liars, one honest validator's fast clock would end the grace. |
| Signatures that name the batches still to be ordered | Not built. It saves about 0.3 s when the last claims come late, and nothing in calm. A signature must vouch for the `f` validators that a lying leader leaves out, so it would name everyone's batches. |
| **`Waiting`, `Clear`, and then a quorum's signatures** | Chosen. The ledger's rule is one comparison, and its count of 256 receipts is gone. |

The simulation in `payout_wait.rs` has real validators in Driftway's regions on virtual time, with syncs of 1 ms, no witnesses and no load. Its relay is 100 ms away, and each wait is checked to cover claims that came 0.65 s after the end. One seed each:

| Seconds | 10 validators | 31 |
| --- | --- | --- |
| Calm | 1.52 | 1.55 |
| The next leader killed 1 s before the end | 1.74 | 2.05 |
| The same, at the end | 2.05 | 2.02 |
| The next `f` leaders killed at the end, with claims as late as 2.15 s | 3.84 | 3.65 |
| The epoch after, with those still dead | 1.97 | 2.03 |
| `f` never say that they are clear | 2.18 | 2.06 |
| `f` lead empty blocks, and vote for nothing | 1.89 | 1.90 |
| `f` clocks 0.5 s fast; 3 s slow | 1.49; 2.27 | |
| Every sync turns to 250 ms, 3 s before the end | 11.3 | |

We first dated the end at most 0.4 s before the block that showed it, in case the clock was fast. A leader killed at the end then cost 2.65 s with 10 validators and 2.76 with 31, since the grace began again after its view. The block's own time now counts too, unless it is over a grace late.

Halving the least grace also took 1 s from relays that return after an outage, and `wherever_an_outage_begins_its_backlog_is_paid_in_full_within_an_epoch_of_its_end` failed. So a postponed end has twice the grace.

### With 31 real validators

    tollgate-lab run scenarios/thirty-one.toml --form full --out /tmp/thirty-one

That is 31 validators up to 200 ms apart, 4 witnesses and 800 relays, sharing 32 EPYC cores without IFMA and one disk. Old and new ran in turns, three times each, with one seed. No run broke a promise, and none was void.
"Before" is the commit "journal: the check of the promises on format 2, N228, and the tests' time", so the gain includes every change since. The waits are from `relays.csv`, for about 790 relays in each epoch.

| Seconds, in each run | Target | Before | Now |
| --- | --- | --- | --- |
| Calm (epoch 1), 99% | 2.5 | 3.88, 3.75, 3.75 | 1.74, 1.71, 1.83 |
| The next leader killed 1 s before the end (epoch 2), longest | 5 | 4.18, 4.09, 4.84 | 1.68, 2.00, 2.04 |
| Ten cut off 2 s before the end (epoch 3), 99% | | 6.76, 6.38, 5.95 | 3.91, 3.83, 4.14 |
| The same, longest | 5 | 23.6, 23.5, 23.7 | 4.66, 4.62, 4.61 |
| The warm-up and the two quiet epochs, 99% in the worst | 2.5 | 4.16, 4.21, 3.77 | 1.74, 2.04, 1.77 |
| The busiest validator's mean cores | | 0.76, 0.76, 0.75 | 0.65, 0.66, 0.64 |

- With ten cut off, the margin is only a third of a second.
- The lab predicts the next leader to within a turn. The first run's kill cost nothing, so it may have missed.
- `honest_pay_share` was only 0.68 to 0.69, against 0.37 to 0.53 before, and 0 at the 1st percentile in both. The last two epochs scored at most 247 of the 800 relays, so the rest is probably held for want of a score. [It was](thirty-one-machines.md#the-pay-of-068).

### With 10

This had 100 relays and no witnesses, on 4 busy cores, once each. Neither run broke a promise.

    tollgate-lab run scenarios/thirty-one.toml --form full --scale 0.125 --set full.settlement_nodes=10 --set full.witnesses=0 --out /tmp/ten

| 99% and longest, in seconds | Before | Now |
| --- | --- | --- |
| Calm | 2.71, 2.73 | 1.54, 1.54 |
| The next leader killed 1 s before the end | 4.39, 4.44 | 1.76, 1.77 |
| Three cut off 2 s before the end | 4.58, 8.54 | 3.71, 4.53 |

`bad-night` at a quarter of its size had no violation, and its longest wait outside the exempt span was 2.7 s. Its cores were 97% busy, so it was void.

## Reaching a live validator

A certified answer takes longer than the hedge delay, so silence proves nothing. With ten of 31 gone, one relay in 170,000 meets eight dead validators in a row.

| Option | Verdict |
| --- | --- |
| Send claims to `f + 1` | No. Eleven copies of everything, at the busiest moment. |
| Double the copies at each step | No. An overloaded validator is as silent as a dead one. |
| **Ping, and send a copy only to one that answers** | Chosen. In calm it costs four pings an epoch. Three of them come before the end, and also give the time. |

Validators see the same deaths, so they wait 2.25 s only when two or more have just gone.

## Timeouts

Simplex takes its timeouts once. Restarting it to change them needed `f + 3` failed views first, and it could not skip a leader sooner than its longest timeout.
It now gets timeouts of decades, and a clock that recognises them. A clock that jumps forward would have been simpler, but could expire a view that had only just begun.

The first median was of however many steps there were. After a power cut that was one, as long as the outage, and the next view waited 16 s. Two seeds of `a_lost_vote_that_reached_only_the_dead_is_not_contradicted_and_the_log_goes_on_without_them` found it. Missing steps now count as zero.

Timeouts could at first double to 16 times, as before. While too few validators were allowed to vote they did, and `without_a_quorum_of_witnesses_nothing_is_certified_until_a_quorum_of_operators_replaces_them` then waited out views of 32 s. They now double twice at most.

**The stall of 2.3 s** after a kill among four validators had never been explained, and its logs are gone. We killed one of four at 12 moments, with its last messages reaching one peer only. The longest gap between blocks was 0.3 to 0.9 s ten times, and 1.84 s twice.
In those two it was leading. The peer that had its block waited out the timeout for votes, and the other two could not skip the view without that peer. That is the likely cause. A silent leader now ends that wait too, and the longest gap is 1.08 s.

## The settling block

For 200,000 relays it took 1.6 to 2.5 s, and the draw's block 0.9 s.

| Option | Verdict |
| --- | --- |
| Close reports 30 s before the end | No. An honest prober that is late would lose its reports, and outages would need a rule for opening them again. |
| Score each prefix as its reports come | Not built. The census and the tree need all rows. |
| **Work it out from a copy, and use that if no report has come since** | Chosen. No rule changes, and a validator that has done nothing ahead gets the same result. |

`cargo run --release -p tollgate-ledger --example settling -- 200000` times it. On 4 cores of a busy machine, in one run, the block took 0.18 to 0.21 s, **which misses the target of 0.1**. It took 0.7 s in the first epoch, which opens every relay's account.
The draw's block took 65 to 104 ms. Beside the log, scoring took 1 to 2 s and the draw 2 s. A block 2 s before the end takes 0.11 to 0.15 s to drop the probes' closed channels.

The ledger's tests run each block on one ledger that works ahead and one that does not. That caught a bug at once: the second looked for the next epoch's allowances, and paid no prober.

## What is left

- A prober that holds back a report until the last block puts the scoring back into that block. Scoring only the changed prefixes again would end that.
- Two liars that are both of a relay's first choices can push its claims into the next epoch, as before. It then prefers the validator that answered.
- A leader that holds out adds 0.5 s to every payout. Nothing names it to operators.
- A channel with over 8 MiB unclaimed is still claimed up to five times an epoch, to bound what a lost disk costs. What the new sweeps save at Driftway was not measured.
