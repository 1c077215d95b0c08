# An overloaded relay

The ceiling and the switch to CUBIC that this page begins with have been replaced by [a link estimator](scheduler.md). [The last section](#with-the-link-estimator) has its figures.

## The problem

Funded channels went silent on relays that were asked for more than their links carry. That breaks promise 5 whenever the
ledger is away too. `every-event` showed it now and then, and the run on a hundred hosts had twenty such cut-offs while one
validator was dead. Three small worlds have a dead validator, 80 to 200 ms between regions, and too little link:

    sudo target/release/tollgate-lab run scenarios/overload.toml --form live --no-control --out /tmp/overload

| Cut-offs in a run | Before | After |
| --- | ---: | ---: |
| `crush`: half of the relays throttled to 0.3, with churn and a partition | 2 | 0, 0 |
| `overload`: 150 users on four links of 3 Mbit/s | 22 | 0, 0 |
| `collapse`: 80 users on four links of 1.6 Mbit/s, with 20 s epochs | 209 | **20** |
| The same 50 s of throttling, with 120 s epochs | 85 | **1** |

That is the first round of work, which ended at 5a8fe73. [The second](#the-second-round) made `collapse` clean. Up to six of these runs shared an 8-core machine, and none was void. The last row had 2, 2 and 0 on the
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

## The second round

`collapse` still lost 20, 32 and 30 channels (seeds 1, 2 and 31). We had put that down to probes, whose bursts ignore the ceiling. The relay's
trace showed a ceiling at four fifths of the link, and 38% loss all the same. `ss -ti` showed why: a dozen sockets at a time each held 30 to
40 kB unsent, with a window of one to three segments. One burst cannot do that.

- **The exemption leaked.** While a new channel was bursting, every lane's first 32 KiB after a pause ignored the ceiling too. A lane whose
  socket is full takes long over its turn, and that is what we call a pause. So the fuller the link, the more lanes were exempt.
- **Queues were sized for the limit**, which was ten times the link: 40 kB in the kernel, and as much again inside TLS.

Now only the head is exempt, with the first 8 KiB of a fresh lane, which bring it into the line. So a probe depends on the ceiling less than
it did. Under a ceiling a socket keeps 20 ms of it waiting, and the burst is not handed over. TLS never holds more than one write.

| `collapse`, one run a figure | Share of segments lost | Cut-offs |
| --- | --- | --- |
| Before | 0.37, 0.38, 0.39 | 20, 32, 30 |
| Short queues, and only new lanes exempt, for 32 KiB after each pause | 0.36, 0.36 | 18, 17 |
| The same with nothing exempt, as a bound | 0.17 | 3 |
| Only their first 32 KiB, no handover, and the client's redial and overtaking (below) | 0.32 | 1 |
| 8 KiB, and the relay says that it is strained | 0.23, 0.29 | 0, 1 |
| The same without the kernel's short queue | 0.32 | 2 |
| The client's other changes, and handovers again (129643b; eight seeds) | 0.17 to 0.34, median 0.30 | 0 in all |
| **No handovers** (8559c4d; five of those seeds, and lower in each) | 0.17 to 0.29, median 0.22 | 0 in all |

So the relay alone could not have done it. At a fifth lost, some connection is still silent for seven seconds. We logged where each verdict came from:

| The client... | Of 35 in one run | Now |
| --- | ---: | --- |
| ended a path after 7 s, unless that same path had been slow before | 16 | It *redials*. A relay that shakes hands on a new connection gets 28 s. |
| called a relay silent because another's handshake overtook it, after 1.2 s | 10 | It lets the handshake run on, and blames only a failure. |
| gave a handshake 8 s | 7 | 28 s, once the connection has been taken. Other relays are tried meanwhile. |
| gave a channel 4 s to be accepted | 2 | 20 s |

Three more showed once those were gone. An upload that was stuck between the relay and its destination looked barren, since pongs came promptly: the
relay now says that it is `Strained`, and gets 20 s. Late answers to new streams counted as stalling on a path that was delivering: on a
congested path they count as slow. And a keepalive's pong could be over 40 s behind data that had been sent before the link slowed (we inferred that
from a verdict 1.6 s after a receipt): the wait now starts again while payload is arriving.

Patience takes cases out of the checker's sight, so it has to be judged by what users got as well:

| | Before | After |
| --- | --- | --- |
| `collapse`: transfers that failed | 0.08, 0.12, 0.13 | 0.007 to 0.029 |
| Its goodput, Mbit/s | 4.8 to 5.0 | 4.7 to 5.2 |
| Its 99th percentile of stalls, s | 8.8, 13.4, 18.4 | 6.7 to 10.0 |
| `collapse` with 70% of relays behind NAT: cut-offs, and failed transfers | 77, 0.30 | **9**, 0.08 (before the last changes to the client) |
| `crush`: cut-offs | 0, 0 | 0 in eight runs of five seeds |
| Its goodput, seeds 31 and 1 | 35.5, 34.2 | 37.1, 31.9; and 30.4, 30.2 on processors that were up to 96% busy |
| `overload`: goodput, and honest pay | 8.9, 0.88 | 9.2, 0.97; 8.7, 0.96 |
| `busy-honest` at a fifth of its size: scores' p5 and p50, and demand met | 0.84, 0.88, 0.92 (at two fifths) | 0.85, 0.90, 0.91 |
| `behind-walls` at two fifths: recovery from a block, s | 7.2 to 8.9 (at full size) | 6.5 |

The seats' votes [were mended](catch-up.md) at the same time, so pay and scores are not this work's alone.

**A probe that waited was overtaken for ever.** The line was ordered by all that each lane had carried, and a lane that waits gets a trickle. It is now
ordered by what they had carried on joining, and the newest keep the order of their coming.

**QUIC** now reports its losses too, and a connection that loses much on an overfull link has its send window cut to what it has just delivered.

**The lossy link's miss is not the ceiling's doing.** A ceiling takes three connections, and that benchmark has one. In 170 traced seconds of it there was none.

### Tried and not kept

- **A burst that starts at the ceiling and doubles** each quarter or half second. It lost 0.32 and 0.19, much as without, and honest pay fell to 0.69 both times.
- **Three tenths of the ceiling for the others**, in place of an eighth. It lost 0.22, but would let staged loss take that much from a probe.
- **Judging a slow head against the ceiling**, so that bursts change less often. We saw no difference, and probes would wait longer.
- We dropped the rule against handovers on one run that showed nothing, and took it back after six more.
- Admission control was not built. A relay cannot refuse a newcomer, which may be a probe, and the regulars were not the trouble.

## What is left

`collapse` is clean, but its links still lose a fifth, and one transfer in fifty fails. Nothing makes a cut-off impossible: it now takes
28 s of silence, or a silent path and a lost handshake together. Relays behind NAT still lose users in such a collapse, since punching a hole has 8 s, and QUIC's timeouts
double without limit. TCP on systems other than Linux has no ceiling.

`crush` may have lost some goodput before its throttling begins: 25 to 36 Mbit/s in that epoch, against 34 to 41. The runs are few and shared a busy machine,
and a ceiling was in force for at most a twentieth of that time, so we have no cause.

Patience has a price. A firewall that freezes one connection and lets the next shake hands holds up the streams on it for 28 s, not 7, and a black hole that says it is
strained is left after 20 s, not 6. New streams leave a silent path after 3 s, as before. That a change of the device's address skips the redial has no test.

## With the link estimator

Under `stampede` only half of the links carried payload. The cause was [the first scheduler](scheduler.md#the-problem), which held everyone
back for whoever was newest. With the estimator the shapers of `rush` were 0.96 to 1.00 busy. These are `stampede --scale 0.2 --epochs 7` on 8 cores,
one run a row. The client and the probes changed between rows too, and processors were up to 85% busy.

| | Mbit/s in the four overloaded epochs | `link_use_share` (0.8) | Scores: p5 (0.7), p50 | Pay (0.99), p1 (0.95) | First byte, s (10) | Cut-offs |
| --- | ---: | ---: | --- | --- | ---: | ---: |
| The first scheduler | 72 | | 0.004, 0.76 | 0.971, 0.965 | 8.9 | 0 |
| The estimator, with the old client | 95 | | 0.57, 0.79 | 0.967, 0.942 | 8.6 | 0 |
| Several paths for each client | 99 | 0.74 | 0.20, 0.84 | 0.977, 0.964 | 12.1 | 0 |
| Resumption, and shorter queues | 93 | 0.70 | 0.09, 0.82 | 0.978, 0.975 | 12.8 | 2 |
| An allowance for replays | 89 | 0.67 | 0.21, 0.85 | 0.975, 0.967 | 11.8 | 0 |
| **A failed try lowers the estimate** (void) | 89 | 0.67 | 0.63, 0.84 | 0.978, 0.952 | 10.0 | 0 |
| Not kept: 8 timeouts before resuming at a strained relay, not 3 (void) | 90 | 0.68 | 0.41, 0.85 | 0.979, 0.969 | 11.3 | 2 |

So the links are full, and the targets for payload, the fifth percentile of scores and pay are missed. The fall from 99 to 89 is not explained:
resumption and several changes to the scheduler came together.

**What fills the rest.** A capture on the uplinks of 6 to 13 Mbit/s, each with some 200 connections, showed 2 to 4% sent to users who had vanished, 4 to 7% in
acknowledgements and tiny segments, 1 to 3% for the ledger, and retransmissions of 4 to 9% on most links. Headers and probes come on top. None of that takes a turn, so a probe cannot
displace it. The lowest scores are all on relays of about 6 Mbit/s with 40 ms queues, where short probes end before other sockets have emptied.

**`collapse` is worse than it was.** It carries 3.5 to 3.9 Mbit/s against 4.3 to 4.5, and the 99th percentile of stalls is 13 to 17 s against 9. Clients resume about 160 times in 50 s,
and each new connection replays bytes outside the scheduler. Before resumption it carried 4.1. The limit on those replays also refused young sessions, which cut off 0 to 4 channels a run.
With an allowance, six runs had none. `overload` carries 7.5 to 8.3 Mbit/s against 5.9, but pays 0.56 to 0.84 against 0.96: probes do not pause in its 20 s epochs, so they get one user's share.

**`busy-honest --scale 0.3 --epochs 6`** meets 0.998 of demand, with scores of 0.88 and 0.92. A download waits over a second 0.65 times a minute during probes and 0.14 times
outside them, and the longest wait during a probe was 2.5 s. "Never over a second" is still missed.
