# Two causes of late payouts on real hosts

[The runs on 31 machines](where-the-time-goes.md) showed two. At four times Driftway, lateness fed itself. At Driftway, one starved validator cost every payout 1.1 s.
**Neither mend has been run on those machines.** The figures here are from virtual time, unless they say otherwise.

## Relays that sent everything again

We had blamed two paths. Only one of them can have acted in that run, since the lab's relays run the real `Claimer` but ignored errors of their payout requests.
That one sent everything again after any answer that took over 6 s in a grace. The new batch was as slow, and so brought another.

| One relay with a busy channel, over 5 minutes of a grace | Batches before | Now |
| --- | ---: | ---: |
| Prompt answers | 1 | 1 |
| Answers after 7 s | 43 | 1 |

That confirms the loop. That it was two thirds of the 34 s is still an inference from the run's counts.

| A relay sends everything again when | Before | Now |
| --- | --- | --- |
| An answer in a grace took over 6 s | Each time | No |
| A request for its payout met `CatchingUp` or `Unreachable` | Each time | No |
| The last claims were answered a twentieth of an epoch late | Yes | Once an end, and only in epochs under 150 s |
| No validator took a batch, and none said that it was behind | Yes | Yes |
| The ledger's clock postpones an end that had passed | At the new end | At once, and at the new end |

The resend had also been how a relay *learnt* of a postponed end. It now reads the tip every 2.5 to 5 s, from 5 s after an end that it has not seen settled. In calm that is one small request an epoch.

### What we got wrong

- **We first waited for the postponed end.** But a second outage can make the epoch settle before it, without the first one's backlog. We reasoned this from a miss in `aftershocks`, on a machine too busy to prove it.
- **We took the first valid tip.** An outside test showed that with ten liars who replay an old one, 6 relays in 100 missed the new end. Stopping at any higher tip was wrong too, since one liar can show old ones a block at a time. Only a tip under 5 s old now ends the search, which asks four at most. None of 500 then missed it.
- **The resend had closed probes' channels** for a relay that was catching up, by accident. A test failed without it, and such a relay now closes them at once.

### `stutter` and `aftershocks`

    tollgate-lab run scenarios/stutter.toml --form full --no-control --out DIR

Old and new ran side by side at opt-level 1, on a machine with a load of 100 to 350. The new build lacked the search past old tips. No run broke a promise, and honest pay was 1.000 in all.

| The worst catch-up, in epochs (the target is 1) | Before | Now |
| --- | --- | --- |
| `aftershocks`, the calmer run | 1.67 | 1.67 |
| `aftershocks`, the busier run | 2.13 | 2.19 |
| `stutter`, the calmer run | 1.44 | 1.53 |
| `stutter`, the busier run | 1.79 | 1.91 |

**Both builds miss the target in the full form here, and `stutter` was about 0.1 worse with the new one,** at every healing of the calmer run. Two runs cannot tell that from noise. Two more pairs, at a load of 700, had payouts of up to 120 s and are left out.
The target was last met in the live form. Our live runs had only the new build, and were over 90% busy: `stutter` read 1.35, with 0.31 of honest pay paid for want of scores, and `aftershocks` 1.63, with 0.97. So **it is not shown that the target still holds.** That needs optimised builds on quiet cores.

## A starved validator

We assumed that an executor 3 s behind was enough to hold the others up. **It is not:** with only that, the simulation's member signed for its batches in time, and 99% were paid in 1.73 to 2.04 s.
In the cluster's log the member kept up until the last calls began, 4.4 s before the end, and then lost about half of each second. It never reached `Ordered`, so it probably held claims that it had not read or sealed. The simulation's member now also takes 1.2 s for each round of checks.

| Option | Verdict |
| --- | --- |
| It signs for its sealed batches without its executor | It already did. The unsealed ones are the trouble. |
| The others leave out a member that they see lagging | Not built. They would disagree at the margin, and the fast path needs them all to name the same members. It would also still take claims. |
| It refuses claims whenever its executor is behind the log | Not built. In an overload all are, and all would refuse. |
| **It abstains when it is behind a certified checkpoint** | Chosen. [The rule](../docs/spec/ledger.md#when-validators-end-the-grace) needs no change to the ledger: a signature for the empty set of members fills a place, and is no vote. |

    TOLLGATE_STORY=behind TOLLGATE_ENDS=4 cargo test --release -p tollgate-validator --test simulation payout_stages -- --ignored --nocapture

| 31 validators, 4 ends of each of 3 seeds, ms after the end | Proposed: mean, worst | 99% paid: mean, worst | Each seed's worst |
| --- | ---: | ---: | --- |
| Without abstention | 1,397, 1,853 | 1,991, 2,453 | 2,453, 2,324, 1,998 |
| With it | 1,267, 1,435 | 1,890, 2,032 | 2,032, 1,952, 1,798 |

One build gave both rows. The member held up 4 ends of 12, and now none. **Two ends were 0.2 s slower** than the same seed's without it, which we did not trace. These relays do not ask for clocks first, so each of the member's is refused once, at the end.
Among 10 validators, three ends took 2.23, 1.74 and 2.23 s, and now take 1.45, 1.66 and 1.58 s.

**Expect less than 1.1 s on real hosts.** At the end that we read, another member first signed at 1.81 s though it did not lag. Its cutoff moved from 1.37 to 1.88 s, so it probably had late claims.

### What liars gain

- A liar that abstains is the same as one that is down. One that tells only half the members forces the slower path, as holding out already did.
- Liars could keep blocks from honest members so that those abstain, and relays would then meet liars more often. So only time in which the executor has its data counts. A stall that leaves over 0.5 s of real work can still do it.
- Liars that abstain use up the `f` places, which gives the old wait.
- An outside test restarted an abstainer, which then took claims while a lying leader brought its old signature. That moved them to the next epoch at 2 ends of 12. The decision is now stored first.

### What is left

- A member that begins to lag in the last second, or whose messages are all seconds late, does not find out in time.
- A relay that can reach only the abstainer is paid for its last claims an epoch later.

## Fewer last calls: not built

A relay already skips a last call while a batch is unanswered. Each call leaves the next a third as much, so dropping the one at 0.5 to 1.5 s would save one request of four, and up to triple the receipts that every payout waits for (arithmetic).
At Driftway that is the wrong trade, and only a cluster could show where it turns.

## `stutter` and `aftershocks`, with optimised programs

    tollgate-lab run scenarios/stutter.toml --form live --no-control --out DIR

Each cell is one run on 5 cores, with the four side by side. No run broke a promise, and honest pay was 1.000 in all.

| Catch-up in epochs: the worst; the mean (the target is 1) | d3e4aa82 | 3527fda2 |
| --- | --- | --- |
| `stutter` | **1.03**; 0.72 | **1.20**; 0.67 |
| `aftershocks` | **1.51**; 1.08 (void) | **1.07**; 0.78 |

**Both builds miss the target at one healing or more,** which an earlier design met with 0.77 and 0.83. So the miss is older than this change, or is the machine's. We did not trace it.
