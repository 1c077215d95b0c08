# J34 and J35: A relay loses receipts that it has not claimed

**J34 is fixed** by [the log of receipts](../receipt-log.md), which replaces the first fix below. No receipt that the statement has shown is lost, except with the disk. No receipt that the ledger has acknowledged is lost.

- **Found by** a reading of [the journal](../late-pay.md).
- **J34, a crash.** Receipts were written once a second, so a kill lost the last second's unless their users returned. But a kill needs no sync. Each receipt is now appended to `recent` as it comes, and a start claims those too. A receipt's signature serves as its checksum.
  We first gave the writes to another thread, to keep the disk off the data path. The test then passed with 7 seeds of 10, since a receipt could still be waiting for that thread.
  It costs one buffered `write` for each receipt. A disk that hangs [holds up the whole relay](bug-record5-2-stalled-disk.md).
  A power cut still loses the last second. A lost disk loses what was not yet claimed, and only claiming every receipt would help that.
  An outside test saw a relay 0.75 MB short after a kill and an old disk. That fits this, and was not traced.
- **J35, a partition that outlasts the claim window: no fix is possible.** To the ledger such a relay is one that has gone for good, whose users must get their deposits back some day. To the relay the ledger has halted, and promise 5 makes it serve. Any longer window has the same edge. [It warns its owner](bug-k4-long-halt.md) after half the window.
- **Tests.** `a_torn_or_garbled_record_hides_no_other`, `a_relay_that_is_killed_is_paid_for_its_last_second_though_its_user_never_returns`,
  `a_relay_that_loses_power_is_paid_for_its_last_second_though_its_user_never_returns`.
