# One retry budget for each node

**Problem.** After a halt of 13 minutes at Driftway's size, the ledger made 8 blocks in 95 s. A halted validator used 76% of its cores, against 29% when it ran, and all of that went on callers who asked again. A real relay made 2 requests a second in a halt, ten times its calm rate.

**Cause.** Every loop had its own pause, and each looked harmless alone. These are read from the code, for a committee of 31:

| Loop | In a halt |
| --- | --- |
| Showing its head | Every validator, every 2 to 4 s: 10 requests a second |
| Claims | The whole batch to every validator, each again after its hold. They were exempt from the budget for copies from the last minute on. |
| The payout | A copy every 2.2 s |
| Looking for a postponed end | Four checkpoints every 2.5 to 5 s |
| A user's wallet | Up to 16 calls, each repeated within 4 s. A repeat from outside the uplink counted as a new request. |
| Its relay | Forwarded all of those, and every request for a checkpoint |

We first blamed the payout and the claims. The largest was the head, which nobody had counted as a retry.

## The design

[The manual](../docs/design/validators.md#retries) has the rules, and `crates/uplink/src/budget.rs` the code. It replaces the budget for hedges, the backoff for each route, and the claims' exemption.

The uplink cannot know whether a caller's request is a repeat. So it does not ask: once a validator has said that it is behind, or nothing has been answered for 10 s, *every* request takes a token. No loop outside the uplink had to change its pauses, and a new one cannot bring the flood back.

| Choice | Why |
| --- | --- |
| A pause is a quarter of the wait so far | A fixed 9 s would notice an outage of 2 s late. |
| At most 9 s for claims, reports and probes | Validators hold a question for at least 10 s, so one is always waiting. The ledger gives relays 10 s after an outage, so one liar's turn fits in it. 5 s would keep two waiting, but with heartbeats that is over 0.25 requests a second. |
| At most 20 s for the rest | Users have no deadline, and need not all return in one second. |
| Tokens go to the route that has gone longest unasked | Otherwise every token goes to the preferred route, which may be the liar. |
| Dialling is free once all but `f` are down | One liar's `Busy` would spend each token, and the return of the rest would be noticed 9 s late. |
| A relay's forwards have their own buckets | It cannot see which need no quorum, so it must forward some. And a user must not be able to stall it. |
| The reserve is for each closing batch, and never for a validator that has refused claims | At first it was renewed whenever a batch failed. Against validators that were catching up, a relay then made 0.31 requests a second. |

## Measured

Four real relays and four validators, with epochs of 160 s, counted for a minute from 40 s into a halt:

| Build | A relay's requests a second |
| --- | ---: |
| 30d6a837 | 2 |
| The budget, with a longest pause of 8 s | 0.30, 0.29 |
| 9 s, and polls for the committee and for prospects put off in a stall | 0.25 |

Over half of the second row were answered at once: heartbeats and lists of validators, including validators' own polls. So a stalled relay that has found no validator away also sends each heartbeat to one home, and not two.

On virtual time, against validators that hold each question for 10 s, in requests a second:

| Caller | 30d6a837 | The tests' limit now |
| --- | ---: | ---: |
| A relay's claims, payout and head | 4.1 | 0.25 |
| A user with 16 calls | 1.6 | 0.06 |
| A relay with 50 users who repeat at once | 11.4 | 1 |

## What failed, or was left out

- **An empty read as the only probe.** A test whose ledger was running but turned reads away showed a relay missing the postponed end. That is just the state after a halt. So a stalled relay whose epoch is overdue sends its unsaved receipts, which are served first.
- **Polling for a checkpoint in place of a probe.** It is answered at once, so news is up to 9 s late, or 18 s with one liar.
- **Strict priority for claims.** Claims that fail for a reason of their own would starve all else for good. After 36 s they take turns with a probe.
- **One budget for a client's two uplinks.** The timing of one would link it to the other.

## Quiet relays

Before the end of a long epoch, relays read the clocks 10 to 60 s early, ask for the payout 2 to 5 s early, and copy no claims of the last 15 s before the closing claims would be. A payout's copies double their delay.

The experiment also skipped the roll call after the end if any answer was under 4 s old. We skip it only if no claims are waiting. If ten of 31 go in those 4 s, 3% of relays would send all three timely copies to dead validators, and wait an epoch. For the same reason a roll call may still reach `f + 1`. None is made in a stall.

## Costs

- After a long halt, a user can be up to 20 s later than the ledger.
- A stalled relay forwards one request in 2 s. With many users out of credit, a search for a relay that has moved waits among theirs.
- A stalled relay shows its head again when one of its questions finds a validator gone. While a quorum is down or catching up it [must still do so every 4 s](bugs/bug-halts-3-second-restore-shown-nothing.md).
- Claims are still sent whole, once in 18 s.
