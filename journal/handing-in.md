# A wallet hands in the receipts that its relay has lost

**The problem.** Only the relay submitted a receipt. A kill lost its last 50 ms, a power cut 500 ms, and a lost disk or a day's partition all that was unclaimed ([J34, J35](bugs/bug-j34-j35-unclaimed-receipts.md)). In an outside test's record, an old disk cost a relay 8 MB from one user. Yet the wallet has each total in `totals`, and the ledger takes a receipt from anyone.

**The design.** When a channel has been quiet for two settled epochs, the wallet asks about its purse's live channels, and submits what is lacking (`wallet/src/totals/hand_in.rs`).

- **What it signs.** Only a total from `totals`. The record also has totals on the ledger's word, which may be a false network's ([J88](bugs/bug-j88-false-network-file.md)).
- **What it shows.** The question has the form of a look for change, and takes the same anonymous way. Each purse draws its own moment, within half an epoch. At first that could fall in the grace, before the second epoch had settled, and about one question in six of the tests was then asked twice. The claim is signed by the channel's key, which the receipt names anyway. Validators learn that this purse's wallet was running 2 to 3 epochs after its last use. Looks for change tell them the same at other times, so it is no new kind of fact, but it is one more instance.
- **It asks once.** A total that the ledger has is marked in `totals`, so a later start asks nothing. One in doubt has the epoch in which it was signed, so the wait [outlasts a restart](bugs/bug-hand-in-1-short-runs.md). The released program would take either slot for a damaged one, and use the record's total.
- **Probes are left out.** Their receipts go with their disclosure.

## When to ask

These figures are a model, from the validators' price list, and were not measured. A question costs about 68 µs, and a receipt 7. Driftway has 4 million channels, taken to last a day each, and a validator uses 1.7 cores. The table charges every question to every validator, as if each had taken it in, and lets no two channels share one.

| Ask | Questions a channel a day, at worst | Of a validator's work | Verdict |
| --- | --- | --- | --- |
| After every pause of two epochs | 48 | 9% | Too dear |
| Only just before the channel expires | 1 | 0.2% | A user who is online for an hour a day would nearly always miss it |
| After pauses of 2, 4, 8 epochs and so on | 6 | 1.1% | Over the budget of 1% |
| **After 2, 8 and 32 epochs, and just before it expires** | 4, or 5 if it is used in its last two epochs | 0.74 to 0.93% | Chosen |

The count begins again at each start of the client, for channels that have been used since their last question. So a user who restarts and pauses many times a day asks more. A channel that is released closes within the two epochs, and costs nothing.

So a lost receipt is saved 1 to 3.5 epochs after its channel's last use, if that is the channel's first pause. After a later one it takes up to 10, 34 or the rest of the channel's life. A user who comes back to that relay brings it sooner.

## Before the relay closes it

A relay closes a channel at its expiry, with whatever receipt it has, and closing is final. Our first plan left a gap: a channel that was used in its last two epochs would be closed before its wallet had waited those out. Handing in sooner would have raced every healthy relay. So a relay keeps an expired channel open for 4 epochs after its own start, if it knows it only from its disk. That delays the change of such channels by as much.

## The last pong

A leaving client pays, and pings. If she has said that no more lanes will come, the relay syncs its log before it answers. Released clients say that already, so the wire is unchanged.

| Option | Verdict |
| --- | --- |
| Hold every pong until a write | Adds up to 50 ms to each measured round trip, and a hung disk would look like a dead relay |
| Hold the leaver's until a write | Still loses 500 ms at a power cut |
| **Hold the leaver's until a sync, for up to 1 s** | Up to two syncs for each leaver, and at most 20 a second in all |

## What is left

A wallet that never runs again before the channel closes hands in nothing, nor does a cheat's. A receipt that only the wallet had submitted is not submitted again after a declared loss. A resting client dials a relay for its question.
