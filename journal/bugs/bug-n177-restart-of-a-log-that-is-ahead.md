# N177: After a restart, a ledger that is ahead of the clocks settles no epoch

**Fixed.**

- **Found by** a tester of the validators.
- **How it showed.** The validators' clocks had once been an hour fast. The network was restarted, and 1,091 blocks in 30 s moved the ledger's time by 0 ms, with `/health` at 200.
- **Cause.** [K9](bug-k9-clocks-ahead.md)'s count begins from the log's own blocks. A new log has none, so its blocks bore the wall clock, which the inherited ledger had already passed.
- **Fix.** At each start the ledger's time is the least that the engine's clock reads. So the first block bears it, and all count on from that block together.
- **Tests.** `a_ledger_that_is_ahead_of_its_new_founders_clocks_settles_epochs_and_every_founder_leads`. The first case, run again, settled six epochs in those 30 s.
- **Cost.** While the ledger is ahead it sees no gap, so the restart does not count as an outage.
- **Tries at breaking it.** The test starts the founders 20 s apart, since a count from each one's own start would leave the first ahead for good.
  With a tester's ledger 55 hours ahead, epochs kept settling through two restarts, mixed clocks, a late founder, a wipe and kills.
