# A client shows a relay the eras that it lacks

**The problem.** Promise 5 says that prepaid channels work without the ledger. But a relay that was cut off while an era began refused every proof of that era, and a top-up
replaces a channel's only proof. An outside test had no page for 50 s in 2 of 2 runs ([record2 2](bugs/bug-record2-2-cut-off-relay-and-a-new-era.md)).

| Option | Gives | Costs |
| --- | --- | --- |
| The wallet keeps a proof of each era | The old deposit, even at an older relay | A new format of the wallet's record. The top-up and any new channel stay useless until the relay is back. |
| The relay follows the eras that a client shows | Everything, and only the first client waits | A relay that is cut off cannot look for rivals. One holder of retired keys could put it on a false chain, which it would save, and it would not find the validators again. |
| **The relay uses shown eras for that connection alone** | Everything | Each new connection is refused once, after the relay's 3 s look for the era, and then costs it a pairing an era |

Only the third was built, so the others have no measurements. It trusts nobody further than before: whoever can prove a false successor has the keys of the relay's newest era, and can forge a
channel of that era. A shown restart is refused, since it may have undone receipts.

No message is new. `ShowEras`, `Shown` and `LacksEras` were already used with validators. An older relay answers `Forbidden`, and an older client never asks. A rejection of its own for a
missing era would save the request to a relay that really is resting, but needs a protocol version.

The relay still looks for the era itself before it refuses, even if it believes that it is cut off. Skipping that would save 3 s, but would turn older clients away just after a cut has healed.

The mistake was made first in the tests: their relays shared the chain's list of eras, so none could lack one.
