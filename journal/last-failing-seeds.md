# The last failing seeds

## The problem

26 of seeds 0 to 9,999 failed ([the simulation's journal](data-plane-simulation.md#what-is-left)), and in 122 a user with two hops exited
through a relay that it had dialled. Any change draws the seeds anew: 13 commits later, only 5 of the 26 still failed. So we read them at
`c896db7`, and added `--redraw`, which keeps a seed's nodes and faults and changes its luck. Redraws of those 26 failed about 130 times as
often as plain seeds did.

## Seed 1428 was not a wrong count

The two exits were signed 1,540,498 and 8,657,070 bytes, which is to the byte what the application moved. The excess went to first hops, for bytes
that they did carry. A resumed client sent its whole unacknowledged upload again, the exit said nothing while it dropped the duplicates, and that
silence started the next resumption: 5 in all. Now a client with over 16 KiB unacknowledged asks what arrived first. Asking every time would have
removed code, but adds a round trip to each resumed request.

## Causes

| Seeds | Cause | Fix |
| --- | --- | --- |
| 960, 3581, 4798, 6918, 7020, 7133, 7642 | An exit that was also the first hop of another session, even an idle one, could not move. When it was blocked, its own connections ended. | It moves, and what was behind it finds another way. |
| 1265, 1609, 3525, 9677, 5397 | One redial timed out, on a lossy link or across a change of address, and the session was closed. | After recent trouble a timeout is no evidence, and the ways are tried in turn. |
| 1919, 4600, 9592 | With two hops, a newcomer's only first hop was cut off from the validators, and it waited there. | An opening that reaches no validator lets it dial another relay. |
| 2024, in a later run | The fallback route to the ledger drew relays at random, and kept drawing one that was cut off. | Those that brought no answer go last. |
| 2810 in a later run, and redraws of 3241 | A first hop queued a whole upload, 1 MB at 10 kB/s. The exit's requests and pings waited behind it. | A stream's upload window holds about a second of traffic. |
| 6288, 7901, in a later run | An exit moved. Its dead connections to sites lasted 75 s from the next write, after a session had already been silent for 30 s or more. | They end within 5 s of their address going. Checking only at the next new connection was not enough. |
| 2982, in a later run | Each attempt at a connection had a timeout, and the whole had none. | One timeout of 60 s. |
| 3316, in a later run | A dead connection lost two channels' windows. When the first channel was spent, the debt shut the second's window for good. | A spent channel's lost bytes are written off, up to its fee. |
| 2314, in a later run | A user with no path waited 20 s on a silent, overloaded first hop, though another was prepaid. | The grace spares only that relay. |
| 3160, 3429, 4165, 4901, 5041, 7174 | A relay with 10 or more users was squeezed to 0.3 to 0.5 Mbps, or stampeded, and handshakes and pongs were lost in its queue. | The relay's pacing ([overload](overload.md)). Some of this is left. |

We did not read 7583, and of 3241, 3429, 4901 and 7947 we read only redraws. In 6354 the checker demanded an exit that had been dialled in vain (see below).

**When to give a session up.** The first version never took a timeout for evidence, so a connection to a silently blocked exit lasted 40 s, where it had lasted 12.
Two tests rightly failed. A blocked relay and a very lossy one look alike for 12 s, so the client now goes by what came before. A healthy link that turns very lossy
at once can therefore still cost a connection. The first rule for "before" read the relay's overload flag at the moment of the timeout, and that flag flickers.

## Two hops

| Leak | Fix |
| --- | --- |
| A dial that never connected was forgotten, though the relay may have seen the SYN. | It counts. |
| Dials were saved afterwards, and those of a failed first start not at all. | A log of dials is written ahead. |
| Dials made under `hops = "auto"` were not recorded, so a later switch to two hops could use that exit and its channel. | They are recorded. |
| A prepaid exit that became a first hop was shown the same channel, which joined the user's address to its past destinations. | Its channels are abandoned. |
| An exit was taken back 5 s after the last known one was dialled, so a relay that withheld the directory could bring that about. | It takes the directory's answers, not a wait. |

Counting unanswered dials has a price. A client that is blocked while its user waits uses up all but one of its known exits, and after 25 s that includes prepaid ones.
If the last exit is also the only relay that it could reach, it stays locked out. The alternative, to count only dials that connect, lets a relay collect addresses by staying
silent. We wanted to drop the exception altogether, but a client whose exits all stop being exits would then be locked out for good.

## The checker

Two rules changed. First, a user has *dialled* a relay once it has sent it a SYN, where before the SYN had to arrive. The old one, with the new property `Exposure`,
demands the impossible: use the exit if the SYN was dropped, and never if it was ignored. The planted bug `client-forgets` breaks both halves of `Exposure`.

Second, what a relay sent into connections that broke was already taken off a user's funds, up to one window. But the checker saw only transfers that failed, and so demanded service beyond
the prepaid limit when a transfer outlived its first hop (4625). No bound or workload changed.

## Two misses that we left

A new client's first batch of parallel downloads reaches 40 Mbps over three relays of 20, because its connections are placed before it is known to be busy. Opening a third
path for everyone would cost every light user a fee. And under churn a light user's worst week costs 3.6 MB a day, nearly all of it for the one path that it cannot do without.

## Results

| Code | Seeds | Failing |
| --- | --- | --- |
| `c896db7` | 0 to 9,999 | 26, and 122 exposed |
| First fixes to rerouting and two hops | 3,943 of 0 to 3,999 | 3, one a panic that we had just written |
| `f527406` | 5,999 of 4,000 to 9,999 | 3 |
| With the relay's new pacing | 7,993 of 0 to 7,999 | 5 |
| `f59c125`, with padding | 0 to 9,999 | 8 |
| `bb75a7e` | 0 to 9,999 | **5**: `Stall` in 4901, 5041, 6755 and 9088, and `Hang` in 5335 |
| `bb75a7e` | 10,000 to 14,999, never run before | **1**: `Stall` in 11953, which we have not read |

The goal of none is not met. No seed of those 15,000 broke a property on money, bytes or exposure. Later commits may have drawn the seeds anew.

## A later run

Of 674 fresh seeds, run as the fixes of N202 and N222 were made, one failed: 9100164, on `Exposure`, as it did before them. In a partition, a two-hop user gave up waiting for a channel at an exit and dialled it as a first hop, which is allowed.
The exit had changed its address 2 s before, so the dial got no answer, and the channel opened 35 s later. The check misses a dial to an address that a relay has left. So it took a connection to the new address, at 210.7 s, for the first dial of a prepaid exit.
That relay carried none of the user's transfers, and had no session as her exit after the first dial. The check is wrong here, and neither it nor the client was changed.

## What is left

[Slow first hops](slow-first-hops.md) goes on from here.

- **Two hops behind a crawling first hop.** All five are that. In the four stalls the first hop has 0.3 to 0.4 Mbps, and building or resuming a path through it takes over 30 s.
- **A download's queue.** A two-hop session can have a credit window in flight, and sends it all again on resuming. If the path then crawls, one stream can wait 90 s (5335; seed 72 in
  other draws, which is among the 200 that the tests run). A window sized by rate, as uploads now have, is the likely fix.
- **A link's first congestion** can still cost a connection after one redial has timed out. We saw it in two redraws and one other draw.
- **A regression.** A client that is switched from `"auto"` to two hops on a network with one exit now takes that exit back and abandons channels, which spends its fee allowance. It then has no
  spare first hop, and buying one waits. The outside check that kills first hops in turn stalled for 2.1 to 2.9 s in 5 runs of 36, against a limit of 2 s that it always met before. [The cause was another](spare-paths.md), and it is fixed.
