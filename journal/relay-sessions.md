# The relay's end of a session

## The problem

A channel's total was in two places, under two locks: a table of all channels, and a copy in the meter of the connection that held it.
The table reached connections through weak pointers, and the rules for the control stream were asynchronous code with timers in it.
None of that could be tested without sockets, and copies of a wallet that waited for a channel polled it every 50 ms. Every part of the
relay was handed one struct with 28 public fields.

## One state machine for the whole relay

| Option | Why not |
| --- | --- |
| A state machine for each session, which owns the channels that it holds | The disk's writer would have to visit every connection for its totals, and a channel that moves needs two locks again. |
| One for each session, with a copy of its credit | The copy is the total under another name. |
| **One for all sessions and channels** | Chosen. A session only names its channels, and works its credit out from the table each time. |

The price is one lock for all connections, taken a few times for each chunk. Signatures are checked and made outside it.

The claim book still holds each channel's newest *receipt* until the ledger has saved it. Nothing reads a total from there except at a restart.

## One way to take a channel back

The review proposed that the newest connection should simply win, with one `Revoke` for expiry and stale totals. That drops
[taking turns](clones.md), and with it promise 5 for a wallet that is copied during a partition, which the fault tests check. So turns
stayed, and expiry, stale totals and turns became three reasons for the same two steps, *revoke* and *reclaim*. The wire did not change.

Two special cases went with that. A channel that had ever been shared, or found to be behind the ledger, used to end its whole session when
it expired; it is now recalled like any other. And nobody polls: a waiting session is woken, or has a deadline. The test drives the state machine
only when it has asked to be, so a missing wake-up shows as a stall.
