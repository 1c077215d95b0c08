# Spare first hops, a first batch of downloads, and what standing by costs

Three things were left over from [the last failing seeds](last-failing-seeds.md#two-misses-that-we-left).

## A download stalled when its first hop died

One download runs while three first hops are killed in turn. In 9 runs of 60 it stalled for 2.1 to 2.9 s, against a limit of 2. We had blamed a spent fee allowance, and **that guess was wrong**: a failing run's log
showed allowance to spare.

Its relays stop being exits shortly before the download. The client had already reached one of them through a first hop, and kept that session. The planner counted every session that was neither an exit nor in front of one as a
first hop on its way, without asking whether it was direct. So it bought no spare. When the real first hop died it dialled no other, until the useless session had missed a ping.

Now only direct sessions count, and an idle session behind a first hop is closed once its relay is no exit.

The guess described a real gap all the same: with the allowance spent there was no spare, and a download then needed the ledger to outlive its first hop.

| Option | Verdict |
| --- | --- |
| Treat the spare as needed, like the only path | Its backoff is shared with that path, so buying a spare would delay the purchase that a user waits for. And a light user with two hops would pay a third fee every day. |
| One beyond the allowance in each epoch | A timer, which a restart resets. |
| **4 more channels in the allowance, for spares alone, once 4 MiB have lately been downloaded** | Chosen. It is computed from the wallet, as the rest is. It can add 0.6 MB a day to a week's fees. |

Each of the two changes has a test in the pool's model that fails without it. With both, 36 runs of 36 passed, and so did 30 of 30 on a later build. The longest stall was 0.1 s.

## A first batch of downloads got 40 Mbps from three relays of 20

A client that is not busy has two paths, and a connection cannot change its exit. So the third path came too late for downloads that began together.

| Option | Verdict |
| --- | --- |
| Open three paths at the start | Half as many channels again for every user who only chats, and the same miss on the next day. |
| Make every connection that finds all paths in use wait | It idles the paths that there are, and slows every page. |
| **Defer only the missing paths' share, for at most 2 s, once an epoch, and only while a path is being built** | Chosen. |

The price is paid by a web page, which looks the same when it begins. If the client has no third path, a third of the page's new sites wait for one: a dial if it is prepaid, and an opening if not.

On a devnet, a client with two channels fetched 20 MB from each of six sites at **59.8 Mbps**, in each of four runs. Far from the validators the wait is over a second, which a batch of less than about 6 s cannot make up.

In two small runs of `stampede` this opened 6% more channels than before, and in `far-and-slow` 7%. Small requests pile up on an overloaded path and look like a batch, so overloaded paths now start none. That last change has not been run live.

## A light user's fees under churn

The target is 3 MB a day over a week, which is 19 channels and a pass. With 5% of relays leaving each hour, the one path that a client cannot do without takes 12.6 channels in a mean week. We tried to fit the rest under the target.
These are 200 weeks of `light_users_fees` in the pool's tests. Rows below the second also raise the threshold for a third path from 1 MiB to 4. None was committed.

| Channels allowed in `d` days | Mean, MB a day | Weeks over 3 | Worst | What it costs |
| --- | ---: | ---: | ---: | --- |
| **4 + 1.5 d** | **2.74** | **25** | **3.6** | |
| The same, with the higher threshold | 2.75 | 29 | 4.6 | |
| 4 + d | 2.59 | 17 | 4.6 | No standby on 3 days a week, even with no churn |
| 2 + 1.5 d | 2.47 | 11 | 3.5 | No standby with two hops |
| 1 + 1.5 d | 2.30 | 5 | 3.3 | Nor a new one on the first day |
| 2 d | 2.52 | 4 | 3.3 | Likewise |
| Only the path that is needed | 2.04 | 0 | 2.85 | No standby ever |

Only a client with no standby meets the target in every week. The standby is what carries a user whose relay is blocked while the ledger is away, so we kept it. **The mean week meets the target, and 1 week in 8 does not.**

Those figures leave out passes after the first. A client that keeps [spare contacts](../docs/design/traffic.md#finding-relays) under this churn buys about 5 a day, at 1 MiB each. Counting those, it pays about 8 MB a day (by addition, not measured).
