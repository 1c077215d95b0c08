# runbook 1: a network file keeps the witnesses that a restart has dropped

**Fixed.**

- **Found by** an outside test.
- **How it showed.** After a restart with no witnesses, a validator joined with a file from `verify --save`. It stayed `reappointing`, and with one other member down the ledger halted.
- **Cause.** Until a log's first appointment, a validator goes by its file's `witnesses` line. A file that had followed the restart still had the first plan's.
- **Fix.** On a restarted log the validator goes by the restart's era, which has that plan's list. `verify --save` writes that list too.
- **Tests.** `witnesses_that_a_restart_has_dropped_are_neither_saved_nor_awaited_from_an_older_network_file`.
- **Cost.** None.
