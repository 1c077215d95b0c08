# One owner for each key

## The problem

A wallet command was a second wallet and a second dialler. It talked to a running client through files: two flags for the wallet's record, a flag for each exit, up to three logs of dials that everyone merged, and a history whose length the client watched.
A review of e217baac traced 50 of 292 bugs to that, 13 of them found at the fix of another. Three were open: [N207](bugs/bug-n207-command-reads-an-old-file.md), [N193](bugs/bug-n193-a-running-copy-counts-spent-credit.md) and [N165](bugs/bug-n165-dial-log-and-a-linked-key.md).
Account transactions were signed in three places in the wallet and its commands, and a gift was redeemed by two separate routines.

## The choice

- `Ownership` (`platform/src/home.rs`) is the lock as a type. A wallet and a log of dials cannot be opened without one.
- Its holder serves requests (`app/src/owner`). A command that finds no holder becomes one, and sends its own requests through the same framing.
- `Outbox` (`wallet/src/outbox.rs`) maps a request's id to signed bytes and an outcome. It has no I/O and no clock, and gives its driver what must be saved before a send, so that it can become part of a state machine for the whole wallet.

Ids are what make the socket simple. A command whose connection breaks does not need to know how far the owner got: it sends the same request to the next one. So an owner may exit or step down at any moment.

## The options

Those that lost were reasoned, and not built.

| Question | Lost | Why | Chosen |
| --- | --- | --- | --- |
| Where is the outbox? | In the wallet's record, as the review proposed | `data` may be wiped or restored, after which a list would be paid twice. A treasury's key has no record. And the record is rewritten whole, which for 100,000 gifts is quadratic. | `wallet.history`, appended to. The old lines are read as they are, so they need no migration. |
| What is locked? | The folder | Founders keep many keys in one folder, and use them at once | A file named for the key, and on Unix the key's own file, which is all that two folders with a read-only key share |
| How many logs of dials? | One | It would undo [P8](bugs/bug-p8-forgotten-dials.md) or leave a garbled log with no spare | Two, with one writer, and so no merging at a write |
| A command with no client | Starts the whole wallet | A `send` would unpark and exchange every note, and a `balance` on a backup would take a running client's | Opens only the account |
| A stopped client's balance | Asks about each note and channel, as before | It needed the boot id and an inode number to tell a copy ([N111](bugs/bug-n111-copy-shows-live-notes.md)), and gave nothing after a reboot | The saved figure and its date. One question still shows whether the account has bought notes since, which is all that could make the figure too low. |
| Who may call? | The peer's user id | It does not cover `sudo` well, and any user can take a pipe's name on Windows | Each side proves that it has the key |
| Lists | Ids alone, with no look at the last day | A list with one line added has a new digest, and would pay all the others again | Ids to go on, and the last day's payments to refuse |

## Wrong guesses

- **That ids would replace all guessing of repeats.** A `send` that is killed takes its random id with it, and its user types the same line again. So an unreported payment still answers the next equal request. `--id` is the exact way.
- **That taking over such a payment could be kept in memory.** Two live commands with equal payments lose their owner. The second becomes the owner, takes the first's payment for a dead command's, and both would report one transfer. So taking over moves the entry to the new id on disk, and the first then pays anew. `commands_whose_owner_is_killed_at_any_moment_each_pay_once` covers it.
- **That the code would shrink by 900 lines.** It grew by about 1,600, not counting tests. The socket and its two ends are about 1,000 lines, the reader of the old record 100, and every rule about repeats that users rely on had to stay.

## How it was checked

With real programs on a devnet, for 75 s: a client was killed or stopped 21 times, beside three loops of equal `send`s, a loop of `gift --count 3`, and loops of `send --id` and `send-list` that were themselves killed at random and run again.
110 sends succeeded and 110 arrived. So did 18 of 18 payments with ids, 25 of 25 lines and 42 of 42 gifts, and no command failed.

A list of 100 lines beside a running client, with one `send` begun 0.5 s after it. The two versions ran in turn on a busy machine, and every payee's total was right.

| | The list, s | The `send`, s |
| --- | --- | --- |
| e217baac | 12.3, 12.5, 12.2 | 11.8, 12.0, 11.7 |
| bb4cfca2 | 5.1, 4.9, 5.2 | 0.20, 0.16, 0.13 |

A line now takes its nonce from the last line's answer, and so one block where it took two. The second commit has other changes too.

A `send` of e217baac was killed after it had run and before its answer, and the network was upgraded. The same `send` then paid nothing more, and a second one paid again.

## What is left

- A relay has no wallet, and signs its own registration, which is safe to repeat. If it takes a command's nonce, the outbox signs again.
- The named pipe passes `cargo check` for Windows, and has not been run.
- The independent check paid twice by two routes. A key that was first used through a passing link kept its outbox beside that link, and forgot it
  silently with the link; new files now go beside the key itself, and a link that had files and is gone is an error. A zeroed outbox was read as an empty
  one; a damaged line now stops payments that rely on an id. An older copy of the file still cannot be noticed, since the ledger keeps no ids.
- The history is read whole by each owner, and is never compacted.
