# Dead relays, striping and the first byte

Figures are from real programs on emulated links of 100 ms and 20 Mbps unless others are named, on 3 busy cores.

## A dead exit

An exit holds its users' sockets, so its death ends their connections. Applications learnt of that after 12.1 s with one hop and 12.9 s with two: 2 s of silence, and a dial's 10 s. The target is 3.

| Option | Verdict |
| --- | --- |
| A timer of 3 s, as the prototypes had | A path with 15% loss is often silent for longer, and so is a user in a tunnel. |
| A shorter timeout for the redial | One handshake fails too often under loss, and a busy or paused exit is slow to shake hands. |
| First hops report the exit gone | They know no sooner, and one hop has none. |
| **Bare TCP connections by every way, clocked by other relays' pongs** | Chosen: 2.30 s with one hop, and 2.31 s with two. |

A kernel answers a SYN whatever its relay is doing. Seven of them all fail once in 8,000 times at 15% loss each way, and the session's own lanes must be silent too. While the user is offline no pong comes, so no knock counts.

**Thin traffic still waits.** When a link falls to 1/75 of its speed, the 100 ms in its queue take 7.5 s, and no SYN's answer gets in. A light user cannot tell that from a death.
A dense flow has packets all through that queue, and so it can. The wait is therefore 200 of the flow's own gaps, and at least 2 timeouts.

**The price** is that an exit whose own link is down for over 2 s in mid-transfer now loses that user's connections. No rule can both leave a dead exit in 3 s and wait out an outage of 3 s.

These are links of our own, one run each without UDP. Pairs are one hop; two hops.

| Case | Gap, s | Cut |
| --- | --- | --- |
| The exit has 15% loss each way for 25 s | 0.4; 0.3 | No |
| The user has | 0.3; 1.5 | No |
| The user is offline for 2 s, and for 5 s | 2.6; 2.8, and 5.6; 5.9 | No |
| 20 s of 30 ms jitter and blackouts of up to 0.6 s, at either end | | No |
| An exit of 10 Mbps dies | 2.3; 2.3 | Yes |
| One dies at 200 ms and 1% loss | **20**; 2.7 | Yes |
| In an upload | 2.2; **20** | Yes |
| After those blackouts at the exit, and at the user | **20**; 2.3, and **20**; **20** | Yes |

At 20 s the application gave up. **Our wrong guess** was to make no knocks on a path that had been overloaded or silent in the last 80 s, which the benchmark's clean link never is and a real one usually is.
Such a path now waits twice as long, and only one that has come back from 2 timeouts of silence is spared.
The same cases then took 2.5 to 2.7 s at 200 ms, 2.2 s in an upload, and 4.3 s after blackouts. Nothing was cut by loss, or by an outage of 2 s. Half of those runs had UDP.

## A dead first hop

A striped download paused for 0.53, 0.53, 0.97, 1.67 and 1.81 s without UDP, and 0.55 to 0.66 s with it. We read three causes from the code, and mended them together:

- The client repeats what it has taken when a download pauses, so that the exit's rescue skips what has arrived. But the other stripe kept flowing, and there was no pause. Each stripe now has its own.
- That news went on the one spare lane, which ran through the dead hop half of the time. There are now two.
- The exit waited a timeout that included the dead lane's queue. A stripe now stalls after 1.5 times its least round trip, or its longest recent repair, without an acknowledgement.

Four runs each then gave 0.54 to 0.88 s without UDP, and 0.25 to 0.34 s with it. That build also no longer charged repeats as overhead, so the gain is not all theirs. On quieter cores the medians of three rounds were 0.34 and 0.32 s.

## Small relays

| Relays of 10 Mbps, where TCP gets 8.9 | Before | After | By |
| --- | ---: | ---: | --- |
| Four sites, one hop | 17.9, 18.0 | 26.4 | Deferring whole sites. A site's second connection had pinned it to an old exit while its first waited for the third path. |
| One download of 15 s, two hops | 22.5, 22.5 | 23.7 | Taking the third first hop after 4 MiB, and not 8 |

## The first byte

A new client with a network file took about 14 round trips with one hop, and 17 with two:

| Step | Before | Now |
| --- | ---: | ---: |
| A validator: connect, read the account, withdraw, buy a pass, get its deal | 6 | 6 |
| Dial a relay | 2 | 2 |
| Fetch the tip and the gateway key through it | 2 | 0, since the validator gave them |
| Open a channel | 1 | 1 |
| Attach it | 1 | 0, since the next request follows it at once |
| With two hops: shake hands, open, attach | 3 | 2 |
| The request | 1 | 1 |

Consensus adds about one more. At 200 ms and 1% loss, 2.98 and 3.44 s became 2.44 and 3.17 with one hop, and 3.74 and 3.88 became 3.24 and 3.33 with two. A later build took 2.44 and 2.47; 3.18 and 4.03. A restart took 1.0 to 1.4 s, and now 0.74; 0.99.

## What is left

- **Two hops miss the 3 s.** Opening the exit's channel beside the first hop's would save a round trip and a consensus, but would pay a fee before that exit has answered.
- **Striping slows pages where the user's own link is the limit.** At 40 ms and 50 Mbps without UDP, a page took 0.72 s through one first hop and 0.81 s through two, against TCP's 0.84. With UDP it took 0.67 s.
  Striping only after 1.5 s of steady flow would mend that, and by our count cost the small relays' download 2 Mbps.
- About 2 s after a first hop's death the session is resumed, which replaces its working lanes too. The download then starts slowly again, and loses about 0.4 s.
