# Users' work waits out an epoch's last claims

At four times Driftway, 3 of a validator's 8 cores went to users, the mint and consensus, also in the seconds in which every payout waits for claims. [Refusing that work](shedding-and-witnesses.md) harmed every run. So it is held, from 6 s before the end until the payout.

**It gains [perhaps 0.6 s of 6.4](each-change-against-overload.md), which is within the noise,** and 99% of those seconds' openings then take 9 s. We had guessed 1 to 1.5 cores at five times Driftway. Reading those requests, and opening the sealed ones, is not saved.

| Question | Choice |
| --- | --- |
| In admission's queues, or before them? | Before, as held requests. Renewals share the openings' queue, heartbeats have none, and a withdrawal that queues keeps its place at the mint and spoils the mint's estimate of its own delay. |
| What is load? | The mempool is busy at any moment since the window opened. It empties between relays' last calls. |
| One window of 8 s, or 8 s for each request? | For each. A window would release everything at once, 2 s after the end, just when a late payout needs the cores most. |
| Hedged copies | They wait 1.5 s longer, or all would be logged together. |
| Short epochs | Under 5 minutes nothing is held. In 10-minute epochs about 1.4% of requests are, which leaves 95% of newcomers their first byte in 5 s (arithmetic). |

What was held is released together. The mint may then turn some withdrawals away, which their wallets repeat.

## No hurry while the pool is full

An epoch's end triples the pace of batches, and every validator checks the small ones. With 5,000 transactions in the pool, claims wait for cores and not for their batch, so the usual pace is kept. A straggler then waits up to 0.1 s more.

By itself this showed no gain: 99% were paid in 2.98 s, against 2.85 to 3.26, in one run of 31 validators in slow motion. It was one of four changes that together gave 1.76 to 1.89 s.
