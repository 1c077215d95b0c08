# owners 2: After a declared loss a relay's statement is frozen, or wrong for good

**Fixed.**

- **Found by** an outside test.
- **How it showed.** For as many epochs as were lost, the statement kept its undone sums. A relay that joined after the backup showed 19.6 MB earned for ever, where the ledger had 0.
- **Cause.** The fix for operator 12 dropped undone rows, and left the sums. Those refuse older totals from the ledger, and take totals that begin later for a relay that had left and come back.
- **Fix.** An undone epoch drops the relay's copy of the ledger's totals too, before they are first read. What is undone now comes from a certified read, since the newest checkpoint on the relay's disk may be the old log's.
- **A wrong guess.** The test first hung, which looked like a second bug. Its relay kept no head of the log, as the program does, and so never learnt that the epochs had gone back.
- **Tests.** `a_statement_follows_the_ledger_after_a_restart_that_undid_its_epochs`.
- **Cost.** One more read at each start on a restarted network. By reading, a relay that left and was forgotten within the lost epochs shows its earlier pay twice.
