# N171: Uploads to sites that have gone freeze every connection on the path

**Partly fixed.** Beside 12 unread streams that upload to sites that have gone, a large echo can still be held up for over 60 s.

- **Found by** a tester of the data plane's fixes.
- **How it showed.** Four sites answered until they were blocked, and then reset. Their applications, which were not reading, then uploaded. An echo on another connection took 80 s.
- **Cause.** Such a stream lives on for its download, and what was uploaded stayed in its queue, against the connection's window. It counted as [blocked](bug-n149-slow-sites-taken-for-deaf.md) only if a write had been pending before.
- **Fix.** An upload that has been stopped counts as blocked (`carry/pipe.rs`). Discarding it would let a client send without end and without paying.
- **Tests.** `uploads_to_sites_that_have_gone_hold_up_no_other` fails with the fix as without it, for a reason that has not been found, and is expected to fail. So no test guards the fix. In the first case, run again with 12 sites, the slowest echo took 2.9 s.
- **Cost.** That of N149, until those streams end.
- **Tries at breaking it.** None yet by another.
