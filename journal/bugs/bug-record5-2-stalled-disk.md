# record5 2: A disk that hangs freezes the whole relay or client

**Fixed for the relay's receipts** by [their log](../receipt-log.md). The client's half is open. It was a regression: c20f3a7e carries on.

- **Found by** an outside test.
- **How it showed.** A node's volume was frozen for 25 s, as for a snapshot. Funded traffic stopped for all that time, `/health` did not answer, and a relay lost streams.
- **Cause.** The fixes of J34 and J113 each write a receipt to a file on the thread that carries the traffic, so that a kill cannot lose it. We had thought that a relay with several cores would go on.
- **Why the fixes stay.** Without them every kill costs a relay a second's pay, and leaves a client's balance too high. Kills are commoner than frozen disks, and this stall ends by itself.
- **What failed.** Writing from another thread, with no wait, was J34's first form, and a kill then lost a receipt in 3 seeds of 10.
- **Not tried.** Waiting a bounded time for that thread adds two switches of thread to each receipt, which on a busy machine would hold up all the relay's users each time. The likely fix is for only that session to wait, without blocking, and for a limited time. The simulated clock would need to know of that wait.
- **Test.** `a_disk_that_hangs_holds_up_no_session`. It shows the relay's half. The client's has no test, since a pipe cannot stand for a file that is written in place.
