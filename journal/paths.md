# Several paths, chosen by what they deliver

## The problem

The client rested on one path, chosen by a score that can be faked, and left it by twelve rules with fixed deadlines of 1.2 to 40 s. Three things followed.
A relay that slowed its users to 0.3 kept 0.9 of their traffic. Users gave up funded channels after 6.6 s of silence in a plain partition, which breaks promise 5.
And each failed run had been answered with one more rule ([overload](overload.md), [stalls](stalls.md)), none of which could be replayed.

## What we built

One state machine, the `Pool`, with no sockets or clocks. [The reference](../docs/design/traffic.md#paths) has its rules. Four choices carry the design.

**Sessions, not lanes.** Each lane used to own its relays while it built a path, so two lanes could each hold what the other needed
([prepaid-paths](prepaid-paths.md)). The pool keeps only a set of sessions, each direct or through another, and plans afresh after every event.

**Leaving a relay is not giving up its channel.** The old client released a channel whenever it left a relay, so every wrong verdict cost money and, without the
ledger, service. Now a verdict only moves traffic. That is why the deadlines can be short: being wrong is nearly free. The price is capital, since a slow relay's
deposit stays locked until expiry.

**One allowance for all optional fees.** A standby, a third path and a trial of a new relay each had, or would have needed, a timer of its own. They now share a
budget that is computed from the wallet's list of channels, so a restart does not refill it. It is also what keeps a crowd from stampeding to the ledger.

**A greedy choice, not a lottery.** The plan was to draw a path with chance `(speed / (1 + load))^3`, and 6% at random. By arithmetic, three downloads that start together on three
equal paths then land on all three only two times in three. Taking the best share is exact there. It explores by optimism instead: a path that has not been timed
counts as equal to the best, and evidence expires after three epochs. We did not build the lottery.

## What the model found

`cargo test --release -p tollgate-session paths` drives the real pool through a week, or through 300 seeds of blocking with no ledger, in seconds. It found these before any socket was opened.

| Finding | Remedy |
| --- | --- |
| With two hops, both first hops were renewed each day, each as "the only path": 3.9 MB a day in fees. | A path counts as provided for as soon as either hop's channel is granted. |
| A first hop that was waiting for the ledger counted as about to take the only exit, so no prepaid route was tried. It is the old livelock in a new form. | Only prepaid first hops compete in a search for prepaid routes. |
| Two dead exits were redrawn at random, every 2 s, ahead of a live one. | Relays that have not failed come first, and the rest take turns. |
| Six sites that began on two paths stayed there when the third opened: 39 Mbps of 60. | Sites that download in bulk may move once to a path that is newer than their placement. |
| A relay that was down for 2 s cost a new channel. | Prepaid relays are retried every 2 s while fees are held back. |

A test over real relays found one more: a user of a single site never left a relay that trickled, since there was nothing to compare it with. An untimed path is now expected to give at least 2 Mbps.

| A light user (20 MB a day), over a week of virtual time | Fees, MB a day |
| --- | ---: |
| One hop or a mixture, restarted every hour or not | 2.4 |
| Two hops | 2.8 |
| A mixture, with 5% of relays leaving each hour (20 seeds) | mean 2.9, from 2.4 to **3.6** |

Under that churn even one path loses 12 relays in a mean week, so we can hold the mean under 3 and not every week. Our first allowance, 3 and then 2 a day, gave 2.8 to 3.4 on four of those seeds
against 2.5 to 3.6, which is no clear difference. Passes beyond the first are not in the model.

In the model, a relay with 6 Mbps beside two with 20 kept 2% of a user's bytes. A client whose eight known relays were all blocked dialled 99 times in ten minutes, or 270 with a user waiting.

## Two hops, against promise 5

"Never dial the exit" and "any prepaid relay may take either place" conflict when the first hops are blocked and the ledger is away. We chose privacy: a relay that has seen
the client's address does not become its exit. A prepaid exit may still become a first hop for good, if another remains.

We first allowed that whenever no path worked. The model then went offline, dialled its exit as a last resort, and had none left when the network came back. We forbade it
altogether, and the seeded simulation stalled users whose first hops were blocked while two prepaid exits stood unused. It is now allowed once every prepaid first hop has failed. A user who is only offline can still lose one of two exits that way.

## Measured

Live runs, on hosts of 8 cores whose speeds differ, one run to a figure unless two are given.

| | Before | After |
| --- | --- | --- |
| A calm `market` (600 users, 80 relays, no adversaries): 95th-percentile transfer time, on the same host in turn | 12.7 s | 4.7 s |
| The same on a second host | 12.1 s, in a void run | 5.3 s |
| Its median, on the first host | 1.28 s | 0.90 s |
| 6 to 12 parallel downloads from different sites, over three relays of 20 Mbps | | 40 Mbps for a new client's first batch, and 60 after that |
| Two hops, no quorum, and the clients restart | 63 to 117 s | under 1 s |
| Exits blocked, no quorum, and every relay restarts | 7 to 37 s for 12 of 32 | 1 to 4 s for all 32 |

"Before" in the first three rows is the last commit with the first client that could time transfers. So the gain also includes the new scheduler and the new dealing, and we have not told them apart.

| Scenario | Result |
| --- | --- |
| `long-split`, twice | No breach of promise 5, where there had been 2, and no relay was left for silence in the run whose log we read. Catch-up 0.35. Pay was 0.93 in the first run, made while the prober did not yet suit the new scheduler, and 1.00 in the second. |
| `behind-walls`, before and after resumption | Every target met. Recovery from a block took 5.3 and 4.6 s, a newcomer's first byte 3.6 and 4.0 s, and 0.97 of relays behind NAT earned. |
| `bad-night`, with no control | No breach, and every target that needs no control met. |
| `stampede`, on three hosts | Void. 10 or more cut-offs. |
| `stampede`, on seven | **Fails.** 62 cut-offs; links 0.69 full; a newcomer's first byte 10.7 s; pay 0.979, and 0.52 at the first percentile; scores 0.14 at the fifth. Recovery from a block, 6.3 s, met its target. |

## Limits of the present rules

- The client cannot tell a slow relay from a slow site, so a user of only one site can be slowed to 1 Mbps unnoticed. Nor can it tell a relay that freezes a download from a destination that has paused. Uploads are not timed.
- Short downloads use any path that is fast enough. On a network of slow relays they take 20 to 33% longer than the fastest path would.
- One connection has one exit, so it is no faster than that. With `hops = "auto"`, a direct path of over 1 Mbps is never compared with two hops while enough exits answer.
- Behind a first hop that is [badly overloaded](slow-first-hops.md#what-is-left), a two-hop user can get nothing for over a minute. So can one whose first hops all answer, and reach neither the validators nor its exits.
- A client whose fee allowance is spent has a spare first hop only once it has downloaded 4 MiB. Without one, losing its own stalls it until a channel has been opened.
- A relay that has moved is found again only if one of the client's last 8 passes shows it, and that pass is in force. Otherwise the channel's change comes back when it expires.
- A download is paid for once it is in its application's socket. On Linux the proxies let 128 KiB wait there, besides the application's own receive buffer. Other systems choose for themselves.
- Cancelled downloads use up a channel's credit window. If no new channel comes within 0.5 s of the relay saying so, the client pays for up to 128 KiB of what reached it on each cancelled stream. The channel is then slower until it has carried a few megabytes more.

## What is left

In `stampede` nearly all the cut-offs are at three relays. The worst has a link of 5.8 Mbps, claims 23, and is five times as popular as most. Its link collapses so far that it cannot reach the validators, and
connections to it time out. Users keep their channels there, but a funded channel that carries nothing is still a breach of promise 5, and there are more of them than the first client had (1).

[The cause was later shown](crowded-links.md) to be in the relay. At the time we had not shown it. The likely one is ours: each busy user now holds three connections where it held two, small relays are drawn as often as large ones, and nothing makes a user who is getting nothing
hang up an idle session. The next things to try are closing idle sessions with a relay that says it is overloaded, and a relay that turns away users with no channel once it is.

The tests of blame went blind when blame stopped being a departure: with a failure counted every 200 ms they all still passed. They now assert that the path is not poor, and four of them fail under that change. One
failed without it too, which showed that a connection waiting for a slow answer was never pinged again.
