# Frozen connections, bursts of handshakes, and silent exits

Figures are runs of real programs on emulated links of 100 ms, by outside tests, on 3 crowded cores. The new client was built with little optimisation. Each is one run unless it says otherwise.

## One reputation

Blame was kept in seven places, and the two rules below would have made eight. A relay now has one `Reputation`, which takes `Evidence` and gives verdicts. It replaces the service record, the waste account, both backoffs, the ban and the flag for a first hop's fault.
By itself it changes no behaviour. The roster still keeps two things: the words for the last departure, which name errors that the pool's crate does not know, and the standing that it saves for commands that run with no pool.

## A connection that freezes after 16 kB

A redial always succeeds under this rule, so the client resumed by the same way for ever, and got a few kB every 2 to 5 s. With two of three exits frozen, 7 of 24 starts got a page of 300 kB in 10 s.

| Option | Verdict |
| --- | --- |
| Test each new connection with 40 kB of padding | It would find a freeze before any request met it. But it costs every user data at every dial, and marks the opening. Not built. |
| Use the old rule, two redials in 40 s | It only tries two hops for new sites, and only if every direct path is hindered. |
| Two silences on short connections, each ended by a new handshake | 24 of 24. But two hiccups of a healthy relay passed for a freeze, in an existing test. |
| **The same, within 10 s and at about the same size** | Chosen. A firewall's limit does not move, and hiccups come at any size. |

Once one relay is frozen, one silence is enough for another that has never carried 40 kB. A frozen relay's path does not count as working, so the planner builds another, and its connections move behind any open relay. It is still used if nothing else is open, so a false verdict costs a channel's fee or a second hop, and never a connection.

| Frozen after | Pages in 10 s | Median | Slowest |
| --- | ---: | ---: | ---: |
| 12 kB | 24 of 24 | 0.65 s | 5.05 s |
| 16 kB | 24 of 24 | 3.41 s | 7.43 s |
| 32 kB | 24 of 24 | 6.03 s | 9.29 s |

That was the first form, with no check of sizes. The worst case meets three silences in turn: two at its exit, and one at the first hop that it moves to. Each took 2 s to notice. So for 10 s after a freeze, short connections that are in use are pinged four times a second. With that and the check of sizes, the slowest at 32 kB took 6.47 s, and the median 2.30 s.

Wrong guesses: that a link's count of bytes heard was the wire's (it counts TLS twice, so a freeze at 32 kB looked like none), and that the planner would dial a first hop for a frozen exit (it did so only once one was open).

An outside test found where this still loses (one run each, on crowded cores). With two hops and 4 of 6 relays frozen, 3 of 12 users who asked at once lost their first page, against 4 of 12 at a99c1319. In an overloaded run it was 14 of 16, against 7. With `hops = "one"`, the first download on a frozen exit crawls for over 40 s.

Left: the verdict is not saved, so each start and each half hour meets the freeze again. A limit over 40 kB is left to the old rule.

## Two hops among frozen relays

On virtual time, a newcomer with two hops asked at once for 300 kB, with 4 of 6 relays frozen. The logs showed four causes:

1. **Opening a channel takes more than 16 kB.** A call keeps the routes that it began with, so it waited out 15 s on a frozen relay, and later openings queued behind it. While any relay seems frozen, requests now also go by the best other session.
2. **The planner waited for that opening,** and closed good first hops as unneeded. A path that is being built through a suspect relay no longer counts.
3. **Exits used up the clean relays.** Up to three were paid behind frozen first hops, and an exit can never be dialled. The client now makes do with one until a first hop has carried 40 kB. If all first hops are frozen, it dials an exit that it paid in this run and has given no connection, at the cost of that channel.
4. **An idle frozen session was resumed every 1.5 s,** since each resumption replayed more than the limit. It is now closed if another relay is open.

| Seeded runs | Frozen after | Pages lost | Slowest other page | Most dials to a relay |
| --- | --- | ---: | ---: | ---: |
| Before | 16 kB | 4 of 12 | 46.7 s | 15 |
| Before | 32 kB | 3 of 12 | 62.2 s | 18 |
| With 1, 2 and the dial of 3 | 16 kB | 0 of 12 | 9.7 s | 25 |
| The same | 32 kB | 1 of 12 | 8.7 s | 21 |
| With all | 16 kB | 0 of 24 | 9.7 s | 4 |
| With all | 32 kB | 0 of 24 | 7.0 s | 5 |

The changes of the middle rows were not measured apart. `status` now says "not connected", and why, when every path is frozen.

Left:

- With 2 of 3 relays frozen, 7 of 12 pages were lost, as 7 were before. In the run that we read, both frozen relays had seen the address, so no private path existed.
- A user whose only clean relays have both been asked for a site is stuck too.
- With `hops = "one"`, a download that began on a frozen exit arrives whole, at about 2 kB/s. `status` says so, and new sites prefer an exit that has carried 40 kB. Going round would charge her twice, which she has ruled out, and a reset would lose what does arrive.

## Pacing

Spare lanes were dialled together, so 47 of 95 connections began within 400 ms of another to that relay. Now a client's dials to one address take turns, 0.6 to 0.75 s apart: 0 of 96, and the least gap in 252 was 608 ms.
A spare lane is dialled only when the turn is free, so a dial that resumes a session waits for one gap at most. A pacer for the whole process was rejected, since simulated users share one. Probes' lanes are paced alike.

What it costs calls without UDP, as the percentage of datagrams that are lost or 150 ms late. There are three runs of each, with old and new side by side:

| Link | Not paced | Paced |
| --- | --- | --- |
| 200 ms, 1% loss | 2.7, 2.8, 3.1 | 1.3, 2.7, 3.2 |
| 300 ms, 5% loss | 21, 24, 31 | 28, 30, 39 |
| The same, 10 s after the start | 27, 29, 50 | 32, 35, 54 |

Each spare lane now needs a calm moment of its own, which a lossy link seldom has. Letting one moment approve all of them was built, and reverted: on the two lossy rows it gave 38 to 80 and 53 to 83, beside 20 to 61 and 29 to 60 unpaced. The machine was overloaded in those runs, so it is worth another try on a quiet one.

## A silent exit

A connection could change its exit only until the exit had reached the site. A hello that was waiting for the site's answer was then lost with the exit: 17 of 104 such requests failed.

- **A connection may now move until it has received a byte, or sent more than a TLS hello.** The old stream is kept until another exit has reached the site, and wins if it answers first. So nothing is reset sooner than before. The application is not read during the race, or a request could go to both. Of 104 early requests none failed, and the slowest took 3.35 s. No site saw any of 3,973 requests twice.
- Our first test of a hello looked only at its record's length. An outside test put other bytes in that record, and the site got them twice. The message's own length now counts too.
- **A quiet session's first request takes a ping along.** Silence is then noticed after 1 s, where it was 2 (on virtual time).
- **At a quiet exit, a request that is no hello waits for the exit's answer,** if another path is open. A quiet client knows nothing of its exits for up to 25 s, so such requests were lost long after a fault, where a busy client loses them for 2 s. It costs them one round trip. Pinging idle sessions more often was rejected: see [the idle client](idle-client.md).

Left: the library's `Client::connect` hands its connection over once the site is reached, so that does not move.
