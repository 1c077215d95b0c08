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
| 6288, 7901, in a later run | An exit moved. Its dead connections to sites lasted 75 s from the next write, after a session had already been silent for 30 s or more. | They end when a new connection shows that their address is gone. |
| 3160, 3429, 4165, 4901, 5041, 7174 | A relay with 10 or more users was squeezed to 0.3 to 0.5 Mbps, or stampeded, and handshakes and pongs were lost in its queue. | The relay's pacing ([overload](overload.md)). Some of this is left. |

We did not read 7583. In 6354 the checker demanded an exit that had been dialled in vain (see below).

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

One definition changed: a user has *dialled* a relay once it has sent it a SYN, where before the SYN had to arrive. The old one, with the new property `Exposure`,
demands the impossible: use the exit if the SYN was dropped, and never if it was ignored. No bound or workload changed. The planted bug `client-forgets` breaks both halves of `Exposure`.

## Two misses that we left

A new client's first batch of parallel downloads reaches 40 Mbps over three relays of 20, because its connections are placed before it is known to be busy. Opening a third
path for everyone would cost every light user a fee. And under churn a light user's worst week costs 3.6 MB a day, nearly all of it for the one path that it cannot do without.

## Results

