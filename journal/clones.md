# One channel on two devices

A wallet that was copied during a partition took the first device's channels, since the newest connection ended the other,
and without the ledger the loser could open no more. `siege` had 24 such cut-offs in a run.

A receipt is one running total. Two devices that add to it at once either lose the relay the overlap, or must sign for it again.

| Option | Why not |
| --- | --- |
| The oldest connection wins | The other device is cut off instead, and so is every user who reconnects after a silent drop. |
| Both sign, and the relay tells each of the other's totals | Every overlap is debt that is never paid, so the credit window soon shuts. |
| Both sign, and sign again for what overlapped | The relay can show each device's correction to the other as news, and be paid without end. |
| Each signs its own count as well | A second signature in every payment, for a rare case. |
| **They take turns** | Chosen. |

The channel is on one connection's tab at a time and takes its debt along, so it has one credit window however many share it.
A device adds only its own bytes, to a total that it has been shown its own key's signature for. So nothing that a relay says
can charge a byte twice. A newcomer gets the channel at once, because its rival is nearly always a dead connection. Only a
rival that answers gets turns, of 0.4 s each. Receipts that cross that first recall are the relay's loss.

Review found two traps. If both devices looked for a new channel afterwards they would spend the same notes, get the same channel,
and pay fees for ever, so only the older one leaves. And a channel that was lent took all of a connection's debt with it, which
let a cheap channel wash a dear one. It now takes only what the others' windows cannot answer for.

Each device gets half of the time even if the other is idle, until the ledger is back. More than four cannot share.

## A channel that stayed open

`a_download_crosses_from_channel_to_channel_and_the_ledger_saves_each_byte_once` failed once in 18 runs on a starved machine. A
relay closes only channels that it has been shown, and a client that left while a successor was being opened never showed it.
The deposit stayed locked until expiry, and the same could happen at every change of relay. The client now finishes the opening
and attaches it first. We found this by reading and pinned it with a test of its own; we did not catch the original failure in the act.
