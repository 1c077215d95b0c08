# N171: Uploads to sites that have gone freeze every connection on the path

**Fixed.**

- **Found by** a tester of the data plane's fixes.
- **How it showed.** Four sites answered until they were blocked, and then reset. Their applications, which were not reading, then uploaded. An echo on another connection took 80 s.
- **Cause.** Such a stream lives on for its download, and what was uploaded stayed in its queue, against the connection's window. It counted as [blocked](bug-n149-slow-sites-taken-for-deaf.md) only if a write had been pending before.
- **Fix.** An upload that has been stopped counts as blocked (`carry/pipe.rs`). Discarding it would let a client send without end and without paying.
- **Tests.** `uploads_to_sites_that_have_gone_hold_up_no_other`. In the first case, run again with 12 sites, the slowest echo took 2.9 s.
  The test's first form failed with the fix too, and was itself wrong. Its unread answers used up the credit, and the exit said so, but its bare tunnel never added a channel as a client does. With one added, it passed.
  Now 100 sites answer 1 byte each, so that only uploads can hold the echo up. The echo and its limit are the same.
- **Cost.** That of N149, until those streams end.
- **Tries at breaking it.** Beside 4, 12 and 40 such streams, a tester's echo of 4 MiB took at most 1 s. Another found the new test as strict as the old, and saw it fail without the fix.
