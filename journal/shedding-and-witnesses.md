# Overload, late reports, distant witnesses and crowds of relays

Five times Driftway paid relays after 35 s and did not recover, and no large run had had witnesses. Every run below is a single one, on 4 cores
of a machine whose load average was 150 to 600. None was repeated three times, so take only large differences from them.

## Shedding

It has since been [replaced](overload-by-waiting.md). **No run shows that it helps. It harmed a committee of 4, so it acts only from 10 members, on a model's word.**
`tollgate-lab surge` is the measure. `solo --surge` cannot be: its stand-in sheds nothing, and its relays never merge receipts.

    tollgate-lab surge --rate 4000 --usual-rate 400 --after-s 35 --relays 2500 --witnesses 0 --validator-cpus 0 --out /tmp/surge

| 4 validators on one core, 4,000 requests a second for 60 s | Carried a second | A claim's wait: half, 99% | Users answered | Recovery | Claims lost |
| --- | ---: | ---: | ---: | ---: | ---: |
| No shedding | 3,654 | 4.1 s, 10 s | All | 9.6 s | None |
| No shedding, with claims first (a later build) | 3,767 | 2.9 s, 5.6 s | All | 3.7 s | None |
| Shedding on and off by the lag, with `Busy` after 1 s | **374** | 50 s, 77 s | 5 to 7% | 39 s | None |
| The same, with callers' pauses and the ramp (void: the lab was 6 s late) | 1,465 | 21 s, 42 s | 10 to 16% | 35 s | None |

So that load was 1.1 times the capacity, and **shedding by itself made it ten times worse**. The target, a recovery within 30 s from twice the capacity, is not shown.

- **Refusals took the cores.** There were 467,000. A user who asks again every 1.2 s for 15 s makes 12 requests, or about 1 ms at 80 µs each.
  Serving her costs about 100 µs at each validator. So refusing loses with 4 validators, and would gain 3 times with 31 (a model).
  An uplink that is refused now sends one request at a time, down to one in 8 s. That bounds the requests by the number of nodes, whatever their users want.
  Older programs do not, so nothing is shed before version 4.
- **All who had waited came back at once.** In another run the lag went from 0 to 4.7 s within 6 s of each reopening. The ramp reopens below the rate that caused the lag.
- **Unread requests are lag too.** The first measure saw only the mempool and the executor. A small validator's backlog is in its sockets, with under 2 MB in the mempool.
- **A batch's wait for a block is not always lag.** With ten of 31 validators cut off, blocks came 2.5 times a second on cores that were a third idle. That wait now counts only while blocks are full.
- The lab limited our first three runs. Its two threads shared one core, and starved the witnesses beside them. It now pins them, and voids a run in which it is late.

Claims first in a block, and the mint's rest around an epoch's end, show in no run. Neither acts at a load that 4 cores can make.
Abandoned requests were already dropped from the queues. Counting execution in a batch's weight changes which blocks are valid, and was left out.

The next design to try refuses nothing: users' work only waits in its fair queue, which causes no more requests than a slow validator does.

## Late reports

Scoring 200,000 relays takes 0.55 to 0.9 s. Any `Reports`, census report or beacon, even a refused or repeated one, made the settling block do it again.

| Option | Verdict |
| --- | --- |
| Discard the scores only when something counted | Kept, in every version. One prober can still hold back one real report. |
| Score again only the groups that a late report names | The census and probers' shares span all groups. |
| Close reports 5 s before the end of any epoch | Probers in a short epoch report in its last 200 ms. |
| **Close them 3 s after timely probers send their last, if that is before the end** | Kept, from version 4 |

A late disclosure still returns its money, but proves no probe, since shares are worked out with the scores. Epochs of up to 225 s, and one that an outage has postponed, never close their reports.

## Witnesses

A large block took five one-way trips: the head's certificate, its offer, two for the parts, and the cosignature.

| Change | Gain by itself |
| --- | --- |
| 96 parts in flight, not 12 | A million receipts at 200 ms in 4.4 s, not 9.7 s and a stopped log (an earlier run) |
| Validators name a block's parts when they vote, and witnesses fetch them then | Two trips, by count. Witnesses now add 303 ms to a large block at 200 ms (simulated, the mean of 20). |
| 8 requests waiting at each validator, not 4 | Dropped: it doubles their idle work, and a block needs two. It did uncover [a fault](bugs/bug-release-with-no-gap.md). |

**The target of 0.1 s is missed**, at three trips. We did not stream each batch as a part of its own: 31 validators would each name 1,000 parts a second to every witness.
The floor is one trip, hidden behind execution, and needs two more changes. A head must leave out what only execution knows (`settled`), so that its share can be signed with the vote
that makes the block final. And witnesses must combine those shares themselves. Both change what a restore and a declared loss rely on.

A flood of 600,000 receipts on 4 validators saved 35,000 a second with 4 witnesses 200 ms away. The older program saved 17,000 with none, but other work had two of the cores, so the pair shows nothing.

Copies are kept for 6 hours of a running log, and at least 4 GB. That is about 50 GB at Driftway, and 240 GB at five times (a model). The files are listed once, at the start, since there can be 15,000.

## Joining

- A plain rate limit at each validator admits the same relays at all of them, or else 31 times too many. So in a crowd each prefix has one collector, who has a fixed share of 500 a second.
- Every relay heard of a new era within seconds, and then asked all validators who sits. It now asks three, within 10 s, and believes a list that the era bears out. It tells the whole committee where it is within five heartbeats.
- A prober asks two validators for its addresses, and the rest only about relays with no descriptor from the last 4 minutes.

**40,000 relays through a `swarm` were not run.** They need 18 GB. With 8,000 in 120 s the lab's own relays fell behind their schedule, and 3% were listed.
With 2,000 at once, 47% were listed within 65 s, against 84% before, with the limits for each address lifted. A relay that is turned away waits 6 s before it asks again, which may be the cause.
