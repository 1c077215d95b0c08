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

## From receipts to pay

1. Receipts that the ledger has not acknowledged are synced to disk every second.
2. They are claimed in 6 sweeps through the epoch, and 4 more in the last 40 s of a long one. A sweep passes over a channel that is likely to have another receipt before the end, unless it is closing or has 8 MiB unclaimed early on. The moments depend on the relay's key, which spreads the validators' load.
   All that is left goes at the epoch's end. A few seconds before, the relay finds 3 validators that are up, and sets its clock by the middle one of theirs, at most 1 s ahead of the certified time. Its estimate goes back when a read shows it to be over 3 s ahead.
3. If a validator has not answered in 2 s, or by an epoch's end and after at least 0.45 s, another is asked too. If the first then answers no ping either, the relay pings more, twice as many each 0.3 s, and turns to one that does.
   One that answers `NotYet` or `Busy` gets the same batch again, after pauses of its own that double to 6 s.
   While a batch is unanswered, every sweep but the epoch's last waits for it. After a failure, or an answer in a grace that took over 6 s, everything new is claimed at once.
4. A receipt is dropped only when a certificate covers it. Claims have no priority on a full link, so one can miss its epoch's grace. It is then paid in the next epoch.
5. The relay fetches and verifies its payout row and its measurement for each epoch, or the proof that it has none. Anyone may save a receipt, so if the row has more than the relay claimed, it looks up its channels, and counts no receipt twice.

| What happened | What the relay does |
| --- | --- |
| A crash or a power cut | Claims what is on disk at once. At most 1 s of receipts depends on their clients' return. |
| The ledger goes back, or the network is restarted | Claims again every receipt whose claim window may still be open. It keeps those in `data/claimed`. |
| An old, empty or damaged disk | It cannot tell, so it never trusts its disk alone. It looks up on the ledger any channel whose proof is older than this process. At each start it reads its totals, which restore its statement and its month's count. |
| The folder of another network or key | Refuses to start, and changes nothing |
| The ledger is unreachable | Asks it again after 1 s, and then less often, down to once in 30 s. Serves every certified channel up to its deposit, however long that lasts: only a certified epoch ends or forgets one. If the ledger was running all the while, the relay loses the pay on channels whose claim window ends. Its page and its log say so after half a window. If a later lookup shows a higher total, it resumes from that. If it shows the channel closed, the session ends. |
| No validator shows a past epoch | It goes on to later ones, and reads its totals again. Only its list of epochs has a gap. |
| A full disk | Drains, claims what it holds in memory, and exits with the error |
| A stop, or the end of its quota or hours | Sends `Draining`, lets streams finish for `drain_seconds`, and claims |

A relay that has lost its disk *and* cannot reach the ledger can be made to serve a spent channel again. It loses that work, and nobody is charged twice.

## One way to take a channel back

The review proposed that the newest connection should simply win, with one `Revoke` for expiry and stale totals. That drops
[taking turns](clones.md), and with it promise 5 for a wallet that is copied during a partition, which the fault tests check. So turns
stayed, and expiry, stale totals and turns became three reasons for the same two steps, *revoke* and *reclaim*. The wire did not change.

Two special cases went with that. A channel that had ever been shared, or found to be behind the ledger, used to end its whole session when
it expired; it is now recalled like any other. And nobody polls: a waiting session is woken, or has a deadline. The test drives the state machine
only when it has asked to be, so a missing wake-up shows as a stall.
