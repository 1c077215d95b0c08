# An overloaded relay

## The problem

Funded channels went silent on relays that were asked for more than their links carry. That breaks promise 5 whenever the
ledger is away too. `every-event` showed it now and then, and the run on a hundred hosts had twenty such cut-offs while one
validator was dead. Three small worlds have a dead validator, 80 to 200 ms between regions, and too little link:

    sudo target/release/tollgate-lab run scenarios/overload.toml --form live --no-control --out /tmp/overload

| Cut-offs in a run | Before | Now |
| --- | ---: | ---: |
| `crush`: half of the relays throttled to 0.3, with churn and a partition | 2 | 0, 0 |
| `overload`: 150 users on four links of 3 Mbit/s | 22 | 0, 0 |
| `collapse`: 80 users on four links of 1.6 Mbit/s, with 20 s epochs | 209 | **20** |
| The same 50 s of throttling, with 120 s epochs | 85 | **1** |

"Now" is 5a8fe73. Up to six of these runs shared an 8-core machine, and none was void. The last row had 2, 2 and 0 on the
builds just before. We found no part that the dead validator plays, except that the checker counts cut-offs only while one is. The large run's
record was not kept, so that its twenty had these causes is an inference.

## What it was

We had blamed the scheduler's turns. `ss -ti` on a throttled relay showed otherwise: its sockets were sending a quarter to a half
of their segments twice. The limit is the operator's claim, so when the link is slower the queue is in the modem, and BBR does
not slow down for loss. At that rate some connection loses the same segment four times, and doubling timeouts make six
seconds of silence of it. The client then made things worse in five ways.

| The client... | Now |
| --- | --- |
| heard nothing until a whole TLS record had come, and 16 KiB can take seconds | It counts bytes beneath TLS. |
| took a slow upload for a stream that goes unanswered | An upload that is getting through is progress. |
| gave three strikes for one pause that held up three streams | Streams that waited together count once. |
| ended every stream after 7 s, so that applications came back as new load | A path that has lately been slow to answer gets 28 s. |
| blamed a first hop for two dead exits behind it | One that has carried before gets six tries.  |

These make the client's verdicts truer, and shorten no silence. What does is on the relay:

- **A ceiling** (`schedule/ceiling.rs`). When several connections lose much for a few seconds, the relay holds itself under what
  it was getting through, so the queue is in its own scheduler.
- A connection that still loses much then uses CUBIC for ten seconds.
- Timeouts stop doubling at 1.5 s, on Linux 6.15 and later.
- Uploads no longer pile up in the socket to the destination, where one held 680 kB.

| `collapse`, seeds 1, 2 and 3 | Cut-offs |
| --- | --- |
| The ceiling, and the client's first three changes | 104, 139, 85 |
| and CUBIC | 93, 89, 32 |
| and the longer wait | 35, 34, 25 |
| and the limit on timeouts | 32, 18, 9 |

Reading losses and limiting timeouts are the program's only two `unsafe` blocks. No crate that we use wraps either call.

## Wrong turns

- The first ceiling also squeezed the first kilobytes after a pause whenever someone was bursting. Probes begin with those, and
  the fifth percentile of scores in `crush` fell to 0.02.
- It was set from one second's grants. Grants pause while sockets drain, so it sank to a third of the link.
- It acted on one second of 8% loss (a1f5c58). Every burst begins with that. In `busy-honest` it was in force 40% of the
  time, at two thirds of the link, and users got 0.83 to 0.89 of what they asked for. Since 5a8fe73 it takes a few seconds of 15%, and they get 0.92.
- Loss can be staged by anyone who pays for a little traffic. So a new channel's burst ignores the ceiling, a ceiling that cures
  nothing is lifted, and one busy connection that loses nothing clears the link. No attacker in the lab tries this.

## What is left

`collapse` still fails. Its probes are sized for ten times the link and come every two seconds, so a burst that ignores the ceiling
is nearly always under way. We would rather have that than let staged loss lower a probe. In `overload` the worst hundredth
of transfers still pause for nearly 5 s, as before, and the ceiling costs a sixth of the goodput (8.9 Mbit/s, from 10.7).
With links at a tenth they pause for longer than before, 16 s against 9, probably because they now wait where they used to fail.
Relays behind NAT, which use QUIC, and systems other than Linux have no ceiling.
