# J34 and J35: A relay loses receipts that it has not claimed

**Open.** No receipt that the ledger has acknowledged is lost.

- **Found by** a reading of [the journal](../late-pay.md).
- **J34, a crash.** Receipts are written once a second, so a kill loses the last second's unless their users return. Closing that means a write before each grant of credit, which puts the disk on the data path, and was not built. A lost disk loses what was not yet claimed, and only claiming every receipt would help that.
  An outside test saw a relay 0.75 MB short after a kill and an old disk. That fits this, and was not traced.
- **J35, a partition that outlasts the claim window: no fix is possible.** To the ledger such a relay is one that has gone for good, whose users must get their deposits back some day. To the relay the ledger has halted, and promise 5 makes it serve. Any longer window has the same edge. [It warns its owner](bug-k4-long-halt.md) after half the window.
- **Tests.** Expected to fail: `a_relay_that_is_killed_is_paid_for_its_last_second_though_its_user_never_returns`.
