# Channels, receipts and the credit window

## The problem

A relay and a user who will never meet again must trade bytes for money with no referee on the path.
Whoever goes first can be robbed. The relay goes first, because a user who paid ahead could not tell a
thief from a censor's cut. So the questions are what a receipt says, what is counted, and how far ahead
the relay may run.

## The receipt

`(channel, total, signature)`, 104 bytes, over a running total. There is no nonce, epoch or time: the
ledger keeps the maximum, so only the newest matters and a copy is harmless. The channel's name is its
one-time key, so a signature can be checked before any state is read. Increments, as in The Graph's
receipts, would have needed every one kept, or the payer's help to fold them.

## What is counted

| Count a download when it is... | Trouble |
| --- | --- |
| sent by the relay | The user pays for bytes that never came, on the relay's word. |
| received by the client | It pays for whatever lay in its buffers when a stream was cancelled, and for junk before anything has looked at it. |
| **taken by the application** | The relay is not paid for what was in flight at a cancellation. |

We chose the last. `Stream` implements `AsyncBufRead` and counts at `consume`, so the proxy pays after
it has written a chunk on, and a prober after it has checked one. Uploads mirror this: the relay says
what it has passed on, and the client signs for no more than that, nor more than it sent. Counting them
as they were written would have charged for data that HTTP/2 throws away on a reset.

Most sessions are small and end silently, so the client signs when a stream ends, after a pause of 40 ms,
and within 250 ms regardless. In the lab's `behind-walls` run the first-percentile relay was paid for
0.999 of what applications received.

## Bytes that nobody pays for

A reset stream, a broken connection and an application that stops reading all leave debt that no receipt
will cover. Left alone it fills the window and the channel is stuck. We looked at three cures.

1. **Forgive it when the client says so.** A cheat says so every time. Any rule that keeps a channel
   alive at a loss rate *r* is a discount of *r* for everyone.
2. **Forgive it with time.** That is free bandwidth for every channel ever opened.
3. **Never forgive it**, and make it unlikely to matter. Chosen ([later](last-failing-seeds.md), up to a spent channel's fee was written off). A stream may hold only seven times the
   credit that is still free, so one stalled stream leaves an eighth for the rest. A thirty-second of all
   that is paid is added to the window for good, as room for cancellations. If it still runs dry, the relay
   says `Starved`, and the client attaches another channel, whose fee buys a new window.

Two holes were closed on paper. Channels on a connection pool their windows, so one could have lent its
window for ever while fresh ones took the debt: now each leaves with the debt that its window answered
for. And a successor that started from nothing would have slowed every long download, so a spent channel
hands its standing on, once.

## How fast the window grows

The first version was `256 KiB + paid / 4`. Review pulled it both ways at once. For probes it was too slow:
a quarter of each payment means about 1.2 times a round trip, so nine round trips to fill 50 Mbit/s at
150 ms, and doubling was asked for. For attackers it was too generous: pay for 14 MB, take 3.5 MB more,
release the channel, and have a fifth off for ever.

Both were right, because they are one fact: growth of *g* is a discount of *g / (1 + g)*. Doubling would
have been half price. **A fast start cannot be lent; it has to be bought.** So the opening fee rose to
1 MiB, which covers that path from the first byte, and growth begins only where the fee ends:

    window = max(fee, min(paid / 4, one second of the link)) + paid / 32

Both sizes were then measured on 50 Mbit/s at 150 ms with 1% loss each way, on a new channel, in turns with
the same transport unmetered (`OPEN_FEE=262144 scripts/relay-bench lossy`; five runs each, in Mbit/s):

| First window | 60 MB, metered | unmetered | 5 MB, metered | unmetered |
| --- | --- | --- | --- | --- |
| 256 KiB | 30.4-32.1 | 35.2-35.9 | 9.2-10.0 | 12.9-16.3 |
| **1 MiB** | 32.5-35.3 | 34.1-35.9 | 12.6-13.8 | 12.3-14.4 |

The small window misses the target of 0.9 (0.87 for the long download, 0.68 for the short). The large one
cannot be told from no meter on the short download, and gets 0.96 on the long. Its price is that a user who
moves 100 kB on a channel has paid for ten times that, so clients keep their channels.

The pipe is a second of the link and not a measured round trip, since a client can make its round trip
as long as it likes.

## What a cheat can still take

By arithmetic, net of its fee and at the best moment to run: 3% from a channel that has paid under
4 MiB, 11% of its bytes at a 15 Mbit/s relay, 19% at 50, and 21% at the fastest. To do so it abandons a
channel each time, and a relay does not close a channel that leaves owing more than its fee, so the rest
of each deposit is locked for two days. That costs it capital, not money. The remedy would be for the
ledger to burn such change, but then a relay could burn any honest user's.

## Bugs

- Review: the first rule against early refunds looked at the debt only when the *last* channel was
  released, so a second, tiny channel dodged it.
- Review: a channel's key can open another channel once the ledger has forgotten the first. A relay that
  had lost its disk looked the name up, found it open, and would have worked for someone else's pay. It
  now compares the terms.
- Review: a stopping relay waited for its streams to end, but a stream ends there when its last byte is
  *queued*. Slow readers lost their tails, and the relay its pay. It now waits while receipts keep coming.
- The lab: honest relays warned that a payout was less than their own count. Anyone may submit a receipt,
  and probers' reports do, sometimes an epoch before the relay. The check was wrong and is gone.
