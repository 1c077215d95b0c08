# N97: A data folder of an older build is taken for damaged, or replayed by new rules

**Fixed.**

- **Found by** a tester of the operator's tools.
- **How it showed.** After a rolling upgrade between two builds of protocol version 1, each validator called both snapshots damaged, set its log aside and stood at height 0. A log that was not yet pruned was replayed by the new rules. Going back did not help.
- **Cause.** Any failed load counted as damage, and the log's format number did not follow the ledger's. Several other formats had changed under their old numbers too.
- **Fix.** A log of another format, or a certified snapshot that does not decode, stops `run` and `export` with an error. Raised: the log, the ledger's state, settled epochs, handovers, the validators' port, requests, and relays' session, standby and call paths. Other nodes' errors for an old file say what to do.
- **Tests.** `a_log_of_an_older_release_is_refused_and_left_as_it_is`, `a_certified_snapshot_that_does_not_decode_is_refused_and_not_taken_for_damaged`.
- **Cost.** No node of an older build talks to this one, and no older network can be carried over.
- **Tries at breaking it.** The tester's script, from 45186bb: all four validators refused, with their snapshots in place. Back on the old build, all 481 acknowledged transfers were there.
  A tester ran an older build's folders. `run` and `export` refused them unchanged, and going back lost nothing.
