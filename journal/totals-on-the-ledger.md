# Relays' totals are on the ledger, and "no row" is proved

## The problem

A relay rebuilt its statement and its quota from its rows: up to 4,464 of them, in order. A validator's "there is no such row" had no proof, so each caller counted votes by a rule of its own.
That gave [N67](bugs/bug-n67-quota-after-a-lost-disk.md), [N118](bugs/bug-n118-quota-on-one-validators-word.md), [N173](bugs/bug-n173-relays-wait-for-a-lost-epoch.md) and [N178](bugs/bug-n178-relay-behind-an-epoch-in-doubt.md). Pruned rows were lost to the count for good.

## What was built

Tables are sorted and a Merkle path proves its place, so two neighbours prove that a relay has no row. That needs no change to a summary, and works for version 1's epochs.

The ledger sums each relay's rows. A relay keeps a copy, adds each row to it as the ledger does, and reads the ledger's at each start and after a gap. So giving up on a row costs nothing, and takes no vote.

A relay carried 5,000,203 bytes, every validator pruned that epoch, and the relay's folder was emptied:

| After 15 s | Signed for, in its statement | The month's count |
| --- | --- | --- |
| e217baac | 0 | 11,725 |
| Now | 5,000,203 | 5,004,997 |

That relay had no quota, and e217baac counted the month again only under one. With its row pruned it would have found nothing.

## The options

Only the chosen ones were built.

| Where the totals are | Verdict |
| --- | --- |
| In every row | 72 bytes more in each row and each listing, and no help to a relay whose last row is pruned |
| On the ledger, read in every epoch | 40,000 more transactions, just as payouts are fetched |
| **On the ledger, read at a start or a gap** | Chosen |

A quota runs by the relay's local month, which the ledger does not know.

| The month's bytes | Bytes a relay | Error at a month's start |
| --- | --- | --- |
| By UTC | 8 | Up to 14 hours of traffic |
| The relay registers its zone | 9 | None, but it publishes where volunteers live |
| A mark for each of 32 days | 256 | Up to a day |
| **One count for each whole-hour zone** | 216 | None, or under an hour in zones such as Iran's |

Totals go when the ledger forgets a relay. Keeping them to the month's end would hold 1.4 million departed relays at Driftway's churn, or 460 MB.

## Cost

At 40,000 relays the totals take 12.8 MB. `cargo run --release -p tollgate-ledger --example settling` timed them inside a settling block of 430 to 830 ms, on 3 cores of a busy machine, in 3 alternate runs of 4 epochs:

| | Time |
| --- | --- |
| A lookup for each row, and one for each relay (19acffbd) | 17 to 28 ms |
| One merge of the two sorted lists | 8 to 14 ms |

## The upgrade

Validators have pruned different rows, and must come to one state. Counting from the oldest row on each disk would not. Always beginning at the upgrade would, but would leave every small network's totals partial for nothing.
So it counts from epoch 0, or fails and names the epoch to give to `--totals-since`. A relay adds what its own accounts have from before the ledger's `since`.
It takes the overlap from its last 1,008 rows. If the overlap is older, it subtracts all of the ledger's totals, which can count too little and never twice.

## What went wrong

- The first relay asked for its totals again every 3 s while the log was stalled: 55 reads in 2 minutes, where a test allows 24. It now waits until the ledger answers.
- The totals could arrive before the relay had chosen its first row, and it then skipped the epochs that it had missed. Its sums were right, and its list of epochs was empty.
- One follower for relay, prober and `verify` was planned. They give up for different reasons: a relay loses nothing, `verify` must not let a liar hide rows, and "this epoch had no draw" has no proof for a prober. They share the checked reads, and not the rule.
- The totals were expected to close [N142](bugs/bug-n142-quota-is-never-paid.md). They do not: that is about caps, not counts.
