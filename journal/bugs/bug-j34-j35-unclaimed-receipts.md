# J34 and J35: A relay loses receipts that it has not claimed

**Both are fixed for any wallet that runs again before its channel closes,** by [handing in](../handing-in.md). A client that says goodbye also has her receipts synced first. What follows is the earlier history, and its verdict on J35 was wrong: it overlooked that the client has the receipt too.

[The log of receipts](../receipt-log.md) replaced the first fix below. That made a kill lose 50 ms again, and the two tests of the last second hid it, since they waited for the statement, which by then showed only what was synced. They now kill the relay in the instant in which its user has left.

- **Found by** a reading of [the journal](../late-pay.md).
- **J34, a crash.** Receipts were written once a second, so a kill lost the last second's unless their users returned. But a kill needs no sync. Each receipt is now appended to `recent` as it comes, and a start claims those too. A receipt's signature serves as its checksum.
  We first gave the writes to another thread, to keep the disk off the data path. The test then passed with 7 seeds of 10, since a receipt could still be waiting for that thread.
  It costs one buffered `write` for each receipt. A disk that hangs [holds up the whole relay](bug-record5-2-stalled-disk.md).
  A power cut still loses the last second. A lost disk loses what was not yet claimed, and only claiming every receipt would help that.
  An outside test saw a relay 0.75 MB short after a kill and an old disk. That fits this, and was not traced.
- **J35, a partition that outlasts the claim window: no fix is possible.** To the ledger such a relay is one that has gone for good, whose users must get their deposits back some day. To the relay the ledger has halted, and promise 5 makes it serve. Any longer window has the same edge. [It warns its owner](bug-k4-long-halt.md) after half the window.
- **Tests.** `a_torn_or_garbled_record_hides_no_other`, `a_relay_that_is_killed_is_paid_for_its_last_second_though_its_user_never_returns`,
  `a_relay_that_loses_power_is_paid_for_its_last_second_though_its_user_never_returns`.
  The wallet's are in `crates/wallet/tests/wallet/handing_in.rs`.
