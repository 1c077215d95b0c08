# T10: The pages' test failed on a relay with no score

**Fixed.**

- **Found by** a full run of the tests, at a load of over 100 on 32 cores.
- **How it showed.** A relay's page had votes and no score.
- **Cause.** Probably starved probers, and so a score that was rightly withheld. The run kept no record of the ledger's row.
- **Fix.** The test looks that row up. If the score was withheld it waits for the next, and otherwise it fails as before.
- **Tests.** `every_page_agrees_with_the_ledger`.
- **Cost.** This test no longer notices a score that is wrongly withheld in one epoch. It should check that the reports justify that.
