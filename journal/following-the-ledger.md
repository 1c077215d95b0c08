# One way to bring a wallet up to date

## The problem

A restart with a declared loss can undo a revocation, a cap, a reclaim or the taking of a gift. At 30d6a837 each way into a wallet mended a different part of that, and an outside test found four holes (money4 6, 8, 9 and 10).

| Way in | Lost decisions | Lost takings | Old ids |
| --- | --- | --- | --- |
| A running client | Yes | Yes | |
| A client's `wallet balance` | Yes | No | |
| A treasury's `wallet balance` | No | No | |
| `wallet allowances`, `send`, a relay's transfers | No | No | |
| `wallet sell --id` | No | No | Checked |
| A relay's `POST /v1/sell` | No | No | Not checked |

## Options

| Option | Extra requests | Why not |
| --- | --- | --- |
| Add the missing call at each hole | 0 or 1 | That is how the table came about |
| Ask for the tip before every request | 1 for each | In an outage, a payment could no longer say that an earlier try may still run, a redeemed link would not be saved, and `wallet invite` would wait 20 s for nothing |
| Save a decision for each single reclaim | 0 | The history records it already, and a new record would miss what 30d6a837 reclaimed |
| **One function: before whatever reads, and after whatever pays** | 1 tip for a read, and none for a payment | |

These were compared by reading the code and counting requests. Only the last was built.

## The choice

`Wallet::redo_losses` makes again all that is safe to repeat, and asks nothing if nothing is lost. `Wallet::follow_ledger` asks for the tip first. A running wallet calls the first at its start and after each restart.
Every balance, history, gift listing and round of `wallet allowances` calls the second. A payment's own answer tells of a restart, so its owner calls the first afterwards. Swaps reach the wallet through one function, `owner::with_wallet`, in commands, clients and relays alike.

A decision whose gifts were lost too is now looked at each time, so it also applies if another machine pays for them again. One whose command was cut short is settled by what the ledger has.
We first meant to finish such a decision instead, which is less code. But a revocation cannot be undone, and Ctrl-C is how a person takes one back.

## What it costs, and what is left

A treasury's `wallet balance` now takes the key's lock, if the key has a history. A running relay does not hold its wallet open, so it mends a loss at its next payment or command. Commands for swaps ask the ledger directly, and mend nothing.
