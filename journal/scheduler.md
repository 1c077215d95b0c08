# The relay's scheduler

## The problem

A probe sees only what users leave. On a 50 Mbit/s link at 80% load one probe flow got 0.17 of it, so the
busiest honest relays would have lost most of their pay. A flag that marks probes would let a cheat serve
only those. So the relay has to give its link to a probe without being told that it is one, without stalling
its users, and a fifth of volunteers claim four times the link that they have.

[The first design](#the-first-design) did that with 40 constants, and 43 of 80 mutants of them passed its tests. It also
failed under overload: in `rush` the links carried 0.46 to 0.52 of their capacity, and the fifth percentile of scores was 0.003.
Its trace showed why. It did not know the link's rate, so it made room for a newcomer by holding everyone else to
`link - 4 x the newcomer's rate`. An overloaded relay always has a newcomer, usually far away and slow, so three times that
user's rate went unused at all times. And probes waited in one queue with all those newcomers.

## The design

Two state machines, with 12 named constants between them. A test fails if any one is tripled or divided by three. Four more are
derived from those. A few plain fractions, and the least sizes of two buffers, are not pinned.

- **A link estimator** paces the relay at its link's true rate. With the queue in the relay, priority needs no room made for it.
- **Round-robin**, with one exception that a probe can earn and a user rarely does.

`crates/relay/src/schedule/` has the rules.

## Who goes first

If probes and users look alike to the scheduler, an overloaded relay gives a probe one user's share. So the question was which
ordinary behaviour is cheap for a probe and rare among users. We built the first three, and ran them in `rush`.

| Priority goes to | Share of the links in use | Median score | Why |
| --- | ---: | ---: | --- |
| A new channel that has idled, for 4 times as long as it idled | 0.81 | 0.001 | Clients keep standby connections, which idle as long as probes do. Five to seven bursts were on at all times, and a probe's first 32 KiB took half a minute at the round-robin's twentieth. |
| The same, for its first download only | 0.72 | 0.29 | Three to five bursts. Each began with BBR's start-up, unpaced, and the link lost 30% of its packets. |
| **A new channel's first download, if its open stream paused for 2 s before it** | 0.72 to 0.79 | 0.32 | Users ask as soon as a stream is open, so nearly all bursts were probes. |
| The least attained service | | | Not built. Nearly every user has carried less than a 30 s measurement, so it would get nothing. |
| One holder at a time, in order of arrival | | | The first design. Backlogged newcomers come at 0.5 a second and hold for seconds, so the queue never empties. |

Those figures are with the first design's probes of 0.45 link-seconds. [overload.md](overload.md) has the final ones.

The price: a relay can see that a stream is open and idle, a few seconds before the probe. It could already tell probes from users
without fail. And a user with two hops looks the same to its first hop, so a standby path of that kind earns a burst too.
Overload with two-hop users has not been run, and should look like the table's first row.

Three rules came from a probe competing with one greedy user on a link shaped by hand, where it read 0.68 of 20 Mbit/s:

| What was wrong | Now |
| --- | --- |
| A socket takes its turns in lumps, and the others were given the gaps. The model gave 0.67 once it had lumps too. | The burst's rate is held at its peak for half a second, and 1 KiB waits in each HTTP/2 stream, not 256. |
| A burst ended at a pause of 2 s. In the model a socket that is full when a token bucket runs out pauses for longer. | A pause only suspends it. |
| The longest pause won, and a user's accidental pause can be far longer than a probe's. | The newest burst wins. |

## The estimator

Its voting has since been replaced by pooled signals: see [crowded-links](crowded-links.md).

| Choice | Why |
| --- | --- |
| Connections vote, and it takes 70% | The link is the only part of their paths that they share. A mean would let a few lossy users slow the rest. |
| Capacity is what was acknowledged, not what was granted | Grants run ahead while queues fill, so each try at a higher pace would raise the estimate for good. |
| It falls only for connections that are backlogged | A few chat users on mobile networks show delay on an idle link. |
| And only while the network holds them up, not the pace | The first version lacked this. When every user showed delay, a few slow ones wore the estimate down at each vote: to 0.57 of a link in the lab, and 0.17 in the model. We had loosened the model's test five times before the lab showed that it was right. |
| The pace is tried higher every 6 s, whatever the vote | Users behind one congested border all show loss. In the model that costs a saturated link about a twentieth. |
| A try that delivers no more lowers the capacity | In a crowd someone is always waiting for the pace, so the last rule alone left the capacity at its highest ever, and 7/8 of that was still the whole link. |
| The winning burst is not paced | Anyone who pays for a few connections can stage a vote. |
| Bytes that take no turns are subtracted | QUIC counts its headers and acknowledgements as sent. Without this, 7/8 of capacity was still over the link, and NAT relays lost 35 to 39% of their packets. |

Quinn's BBR estimates bandwidth from pairs of acknowledgements and never lowers it, so a relay now bounds its window by what is
acknowledged. Counting those bytes too, `rush` at half size with NAT went from 0.58-0.66 of its links in its last two epochs to 0.70-0.78.

The switch to CUBIC, QUIC's window cut and sending newcomers away from a crowded relay all went. The last made users pay for new
channels to relays that were as full.

The cap on traffic while pay is held used to begin at half an epoch of the *score*. A score that was wrongly near zero then
throttled the relay at once: one run fell from 0.81 to 0.52 of its links. It now begins at two epochs of the limit.

## The first design

It was replaced by "relay: replace the scheduler with a link estimator under round-robin". Its figures are from a model of greedy
flows behind one queue, unless they name the lab.

### Priority is not enough

If the true link is slower than the limit, the relay's token bucket never empties and the queue is in the
modem, where the relay has no say. The others must be *held back*. By how much?

| Hold the others to... | Why not |
| --- | --- |
| a share of the limit | With a claim of four times the link, a fifth of the limit is most of the link. |
| a share of the newcomer's speed | A newcomer on a slow phone would throttle everyone. |
| their speed before it came | That may be zero. |
| **the link, less four times the newcomer's speed** | Chosen. |

The last feeds back. A newcomer that can use the room grows, which makes more room, until the others are
at their floor. One that is slow for its own reasons costs little: at 2 of 50 Mbit/s the others keep over 40.
"The link" is the higher of the score and the most that has lately been carried.

### A wrong guess

That rule failed its own test, with a claim of 80 on a link of 20, a 400 ms queue and eight users: the
newcomer got 2.6 Mbit/s. We guessed that filling the queue had inflated the estimate of the link, slowed the
estimator from 1.5 s to 4 s, raised the gain from three to four, and got 2.5. The real trouble was that a
flow behind a full queue never shows the speed that would earn it room. Now a new channel gets 0.6 of the
link cleared for its first 1.2 s on trust, and reaches over 0.85 of the link in all four test worlds, with no
user silent for a second.

### Who may burst

1. Every new channel at once, within a budget of time. Never landed: two seats whose secret moments
   collide would each measure half, and an attacker could spend a victim's budget.
2. One at a time, for any channel that wakes after a pause (`82725b4`). In the lab's `busy-honest` the line
   on a full relay never emptied: 2,382 transfers were silent for 30 s, and audits, which come after
   pauses, waited behind heavy users and dragged the fifth-percentile score to 0.12.
3. One at a time, and only while a channel is young (`1899624`). Heavy users move most of the bytes and no
   longer queue, so the line is short.

### Admission

A full relay cannot refuse a newcomer, which may be a probe and would score it zero. It serves it for ten
seconds and then advises it to leave. At first "full" was judged against the score, and the lab found a
spiral: a low score made a relay call itself crowded, its users hopped, each new channel queued for a
burst, probes got less, and the score fell further, to 0.011 of the link. Crowding is now judged against
the link, and clients ration their moves.

### Turns inside one connection

In `behind-walls` about one transfer in forty was silent for 30 s, and review found a likely cause. A connection's streams
wait for its turns in a list. Each joined the list before asking, so as to miss no grant, and the one that got the
turn stayed there, at the head, for the next. So on a busy relay one download shut out the same user's others until
it ended. A stream now leaves the list when it carries something
(`on_a_paced_connection_no_download_waits_for_another_to_end`, which failed before). That cured downloads only:
[uploads](stalls.md#an-upload-kept-the-turns) went on doing it.

### What a probe adds to a stall

The 99th percentile of stalls was 4.2 s against 2.5 s unprobed in one run and 1.65 s in another, which showed nothing either way.
Sorting whole transfers by whether they met a probe would mislead too, since long ones do both. `scripts/probe-stalls` judges each
wait for bytes alone, and counts those over a second for each minute that users spent waiting. These are `busy-honest` at
`--scale 0.4 --epochs 5`, one run each, with some 1,300 probes:

| Waits over a second, a minute | In a download: probed | not | For a first byte: probed | not | Scores: p5 | p50 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Rounds of 0.3 s | 9.2 | 5.2 | 7.1 | 7.0 | 0.861 | 0.902 |
| **Rounds of 0.08 s while squeezed** (d83b16e) | 1.4 | 1.0 | 3.1 | 4.6 | 0.870 | 0.903 |
| The same, with the [ceiling](overload.md) made less eager (5a8fe73) | 0.7 | 1.2 | 3.0 | 6.0 | 0.835 | 0.882 |

A void run just before the last had scores of 0.757 and 0.874. We do not know why probed waits now look better than the rest.

So probes did stall users. A round was short enough for a connection, but up to six streams share its turns, and with a packet
only now and then each loss waits for a timeout. The model had neither. Users' own bursts did the same, which is why the unprobed
figure fell too. "Never over a second" is still not true, with probes or without: round trips here reach 0.4 s, and queues 0.4 s more.
The longest wait during a probe was 3.7 s, and the 99th percentile of all transfers' stalls is 2.3 s.
