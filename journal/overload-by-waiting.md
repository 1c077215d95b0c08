# Overload: users' work waits, and nodes ration their copies

[Shedding](shedding-and-witnesses.md) harmed every measured run, and probably made the tail of a newcomer's first byte. It is deleted, with its ramp, the mint's rest and callers' pauses. [The manual](../docs/design/validators.md#overload) has what replaced it.

## What overload really was

We expected that doing nothing would recover, since claims merge. It does at 1.1 times the capacity, and **collapses at twice**. Four validators shared 2 quiet EPYC cores, with 10,000 relays. The workspace was built at opt-level 1, and carried about 4,500 requests a second.

    tollgate-lab surge --rate 10000 --usual-rate 1000 --seconds 40 --after-s 25 --witnesses 0 --validator-cpus 20-21 --out DIR

| One run each, 40 s at 10,000 a second | Carried a second | A claim's wait: half, 99% | Users answered | Recovery |
| --- | ---: | ---: | ---: | ---: |
| Before, at 5,000 a second | 4,479 | 4.9 s, 9.0 s | All | 6 s |
| Before (four members shed nothing) | 1,191 | 43 s, 64 s | 15% | 38 s |
| A fixed window, and a budget for users' hedges | 1,362 | 45 s, 66 s | 14% | 41 s |
| The same, and one for claims' hedges | 1,558 | 44 s, 65 s | 18% | 41 s |

A fully optimised build at 20,000 a second fell to 937 in the same way. No claim was lost in any run. **So our first design failed.** A profile and the counters showed why:

- **It is receive livelock.** Reading requests took 74% of a validator, and checking them 20%, since checks run at a lower priority. With 4 members, reading is over half of a request's cost.
- **A window in estimated cost did not bind.** The estimate was about 10 times too low for these cores and such small transactions. The mempool reached 20 MB, or 15 s of work, and then every request timed out.
- **Timeouts were copies too.** `NotYet` sent a call to the next validator at once, outside the budget.
- **The queue filled with requests that had been abandoned,** and then answered `Busy`, which brought them back sooner still.

## The second design

| Change | What it answers |
| --- | --- |
| The window halves when sealed work takes over 2.5 s, and grows by half of what is executed sooner | It needs no true estimate of cost. In a model, a log of any speed stays fully busy and at most 4.3 s behind. |
| What has waited 5 s for the window is dropped unchecked | Served later, its answer would come after its request had expired. |
| Repeats after `Busy` and `NotYet` come out of the budget | A node whose calls all fail sends each once, and one copy in about 6 s. |
| One prompt answer releases every copy that waits | Only refilling the budget, a relay with 100 calls took 13 s to leave a silent validator. It now takes under 5 (a test on virtual time). |

Claims in an epoch's last minute are outside the budget, and their repeats always are.

Old and new ran side by side, each on 6 quiet cores of which the validators shared 2, for 60 s of surge and 15 or 20 s after. **Each row is one run,** and the changes were not run one by one. No claim was lost in any.

| Validators; offered a second | Build | Carried a second | A claim's wait: half, 99% | Openings answered | Recovery |
| --- | --- | ---: | ---: | ---: | ---: |
| 4; 10,000 | Before | 2,935 | 37 s, 66 s | 24% | 32 s |
| | Before | 2,252 | 37 s, 65 s | 18% | 30 s |
| | **Now** | **6,245** | 6.9 s, 12 s | 29% | **14 s** |
| | **Now** | **6,750** | 7.0 s, 14 s | 39% | **12 s** |
| 10; 2,500 | Shedding | 775 | 28 s, 56 s | 6% | 30 s |
| | **Now** | **1,652** | 11 s, 18 s | 49% | **20 s** |
| 10; 4,000 | Shedding | 1,354 | 25 s, 45 s | 4% | 29 s |
| | **Now** | **988** | 33 s, 58 s | 3% | 30 s |

Four validators answer everyone at about 4,500 a second, so **they meet the target**. They carry more than that in overload because claims merge. We did not measure that rate for ten, on 0.2 cores each.
**At 4,000 both designs collapse, and the new one is the worse.** We think that claims alone were then too many. No window limits those, and the lab's relays hedge after 450 ms until they have seen a checkpoint. The next thing to try is to hold claims to the window too, so that they wait where copies are recognised, and not in the mempool.
Nothing was run with 31 members, or with whole cores.

These were not built:

- **The public port at a lower priority** is the classic cure. But an epoch's grace [can then end](joining.md#why-the-port-is-not-apart) while claims wait unread.
- **A window at each caller** makes waiting free. But a relay cannot tell a slow log from a user whose sealed requests are slow on purpose, who could then hold up all its others.
