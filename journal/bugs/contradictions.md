# Where the documents contradicted each other

An outside reading of c20f3a7e found 25 pairs of sentences that could not both be true. Nearly always, one page stated a promise flatly and another kept its exception.
Rewording is no fix, so a promise that a bug still breaks stays as it was, and now points to that bug. [The verdicts](verdicts.md) have the bugs.

| | Subject | How it was settled |
| --- | --- | --- |
| C1 | Witnesses and a restore of every validator | **Code:** witnesses store each block before they cosign (known 1). Backups older than their copies still need a declared loss. |
| C2 | Liars cannot choose a newcomer's relays | **Still broken** (J112) |
| C3 | A flooder shuts nobody out | **Still broken** (J18, J90) |
| C4 | Both halves of a swap, or neither | **Still broken** by J58, and for a side that is not back by its deadline, as with any hash lock (manual 1.22). |
| C5 | No relay sees both address and destination | **Still broken** (J110). The steps for a restore and for backups now warn of it. |
| C6 | An account never expires | **Wording:** unless it holds under 64 KiB |
| C7 | The phrase is the whole wallet | **Wording:** it restores the credit, and the guide names the other files. |
| C8 | Whether to back up `data` | **Code:** a lost file of notes no longer prevents a restart (known 5). The advice is now to keep a copy of `data/notes` only. |
| C9 | `send --id` pays once | **Code:** the ledger keeps the name, from version 3 (known 3). |
| C10 | A capacity that cannot be inflated | **Still broken** (J105, J109) |
| C11 | The wait for a payout | **Wording:** "just under a third" of the validators. **Still broken** under overload (J13). |
| C12 | Wrong clocks | Both were true: a wrong clock costs time. The guide now says why it asks for a right one. |
| C13 | A replayed hello goes to the site | **Still broken** after a restart (J87) |
| C14 | The log links nothing | **Wording:** hops are kept apart with `hops = "two"`. **Still broken** by timing (J51). |
| C15 | A retired committee certifies nothing | **Wording:** for a node that knows its successor (J108) |
| C16 | What needs the page's key | **Wording:** the status and its balance do not. Programs that follow the guide rely on that. |
| C17 | A killed prober loses nothing | **Still broken** if it stays away (J42) |
| C18 | A silent exit is left in 3 s | **Code:** that target is withdrawn (known 8), and the pages agree on 12 to 40 s. |
| C19 | Streams survive moves and restarts | **Wording:** the user's move, and not the exit's. A stopping relay waits for `drain_seconds`. |
| C20 | An exit spares its own network, and floods nobody | **Wording** for a router's second address. **Still broken** by J117. |
| C21 | One version behind | **Wording:** from version 2 on |
| C22 | A relay's first score, memory and probes | **Wording:** the measured figures |
| C23 | One pull gives a whole score; a false one does nothing | **Still broken** (J32, J38, J41) |
| C24 | What the five promises assume | **Wording:** witnesses too |
| C25 | A pass shows the same relays again | **Wording:** while their weights stay |
