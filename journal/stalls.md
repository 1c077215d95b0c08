# Why users gave up on relays that were not overloaded

## The problem

[The second check](final-check.md#earlier-checks) had two breaches of promise 5 that overload did not explain. In `bad-night` a user left a
7.6 Mbps relay, 60% busy, whose "streams keep failing or bring nothing". In `long-dark` a relay that had moved refused a connection.
The first message stood for six different verdicts, and nothing else had been kept.

So the record came first. `Stalling` now names its cause. A cut-off lists the transfers that its user was waiting for, whether it still
held the channel, and how late its own thread was. Origins log each wait of over 3 s, under the transfer's name.

    sudo RUST_LOG=warn,cut_offs=info target/release/tollgate-lab run scenarios/narrow-links.toml --form live --no-control --out /tmp/narrow

## An upload kept the turns

`narrow-links` has only relays like that one. Within a minute, origins were waiting up to 8 s for *requests of 200 bytes*. We expected loss, and
timeouts that double: the socket to a destination has no limit on them. But in a minute of sampling no socket had backed off twice.
The relays were sending 512-byte turns, on time.

A connection's streams wait for its turns in a list, and one that has carried [goes to the back](scheduler.md#turns-inside-one-connection).
But a stream polls its upload and then its download, and asking for the second put it at the head again. The others got
what was left of a turn at the end of each 16 KiB frame. With turns of 8 KiB that is a quarter, which is why our first test passed
without the fix. With 512 bytes it is one part in sixty. On a first hop, where the exit's whole connection is one stream, an upload shut out
its own answers in the same way. A stream now carries one chunk at a poll, and its two directions alternate.

| `narrow-links`, one run each on two cores | Before | After |
| --- | ---: | ---: |
| Longest silence in a download, 99th percentile | 20.9 s | 4.3 s |
| Requests of 200 bytes that took over 3 s to reach the origin | 461 | 7 |
| An origin's waits of over 10 s, and the longest | 1,537; 121 s | 40; 37 s |
| An origin's waits of over 3 s | 3,756 | 6,536 |
| Transfers that timed out | 871 | 1,003 |

The last two rows are worse. Users choose at random, so some of these relays are overloaded, and there uploads that used to go one
at a time now all go slowly. We take the timeouts to be theirs, since the lab's user hears nothing of an upload until it is over.

A harsher variant, before the fix, did end in the verdict: a user left its relay as `Stalling`, with an upload of 818 kB under way and five
other transfers that had had nothing for 6 to 24 s. **That the cut-off in `bad-night` had this cause is likely, and not shown.** Six epochs of it at
0.45 of the size, also before the fix, had none. Fourteen epochs after it had none either. The harsher variant then had no `Stalling`, and one
`Silent`, from a user who was trying an overloaded relay anew. The first three verdicts below would have given the same message as in `bad-night`.

## Verdicts that were not the relay's doing

Each was found by reading, and has a test in `crates/client/tests/client/blame.rs` that failed before.

| The client blamed a relay when... | Now |
| --- | --- |
| it had itself been frozen or starved. Every deadline had passed, with the answers unread in its sockets. | Waits are cut into eight slices, or ticks, and a pause of any length uses up one. |
| one ping had been answered, and the line then went quiet. "It answers" was five seconds old. | It pings again before the verdict, and a slow pong earns a congested path's patience. Our first version judged as the pong came, before a starved client had read what came with it. |
| its channels were spent, and a request was waiting for the ledger to open another. | That time is not counted. |
| the relay had restarted, and waited 1.5 s for an absent ledger for *each* channel. The client waited 4 s for all. | The relay waits in vain only once on a connection. |
| the same with a ledger that was only slow, as when a validator is paused. | The path starts with the channels that were taken in time. |

That lookup is the only place where a relay's data path waits for the ledger. Forwarded requests have streams and a ration of their own,
pairings and disk writes are on other threads, and no lock is held across any of them.

## A window worn out

What is in flight when a download is cancelled is [never paid or forgiven](credit-window.md#bytes-that-nobody-pays-for). On loopback, after three
cancellations, 200 kB took 2 to 3 s where it had taken 16 ms. The cure, `Starved` and a new channel, needed a second and a half with no receipt,
and the trickle kept bringing them. The relay now disregards receipts while *cancelled* streams leave under a sixteenth of the first window. Going by
all debt would have been simpler, and would have had a user with a few slow readers buy channel after channel.

Without the ledger the crawl remains, until the window has grown back by a thirty-second of what is paid. The client could pay the debt off
instead, but it cannot know how much was really sent, and a relay would then gain by saying `Starved` and hiding the ledger.

## A relay that moved

`long-dark` did not do it again in one run, so we wrote `moves.toml`, where it happened six times. In all six the user had **given the channel
back**. It signed a last receipt while the relay drained, released the channel, and epochs later tried the old address for a *new* one. The lab
reported the last channel that it had seen signed there. No funded channel was lost.

A user who does keep a channel at a relay that moves is another matter. It learnt the new address at its next survey, up to four epochs later, or when it
ran out of relays to try. With no quorum it tried unfunded ones in turn, 12 s each. It now asks its passes again as soon as it misses a funded relay.

We did not let a channel's key ask the directory for its relay. Anyone can open a channel to any relay, so that is
[the option that lists the whole network](directory.md#options-for-users). A relay that no pass shows is therefore not found again, and
the user has its standby.

## Expiry

`a_connection_outlives_its_channel_and_the_change_comes_home` had failed once. Running twelve copies on one core at the lowest priority did
nothing. Stopping the process at random, so that it ran for a hundredth of the time, failed it 18 times in 24, each time with `Expired`, as at first.

A client replaces a channel in its last two epochs. If it had not done so, the relay ended the session and every stream on it, even when a successor was
attached. Two epochs are 6 s in the test and twenty minutes in life, but nothing called for it: a *spent* channel only makes streams wait.
The relay now recalls an expired channel as it does a shared one, which stops its credit and brings its last receipt, and then closes it. The test,
unchanged and stopped in the same way, passed 48 times of 48.
