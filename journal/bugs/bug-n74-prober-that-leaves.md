# N74: A prober that leaves cannot disclose its last probes

**Fixed.**

- **Found by.** A tester of the ledger's rules.
- **How it showed.** A prober was stopped after a probe, unstaked as its guide says, and started again two epochs later. A relay with no users kept 630,170 bytes' pay.
- **Cause.** Validators let an unbonded sender's reports into the log only if it was on the newest roster, though the ledger takes them for 12 epochs. And a clean stop disclosed nothing.
- **Fix.** Validators look at the roster of the reports' own epoch, as the ledger does. A stop discloses all that is left, and warns if the ledger has not taken it in 10 s.
- **Tests.** `a_prober_that_is_killed_and_unstaked_gets_its_probes_back_when_it_returns`, `a_prober_that_is_stopped_discloses_its_probes_first`.
- **Cost.** A stop takes a few more round trips, and up to 10 s more without the ledger. It shows that epoch's lottery ticket, so a relay that reads the log could foresee a routine pull by a prober that restarts in the same epoch.
- **Tries at breaking it.** The tester's two cases were run again. The stopped prober left nothing paid. The one that unstaked and was cut off left 630,294 bytes, and all came back.
  A tester ran stops, and a kill with unstaking, and all came back. With pruned epochs it did not: [N107](bug-n107-unstaked-prober-and-pruned-epoch.md).
