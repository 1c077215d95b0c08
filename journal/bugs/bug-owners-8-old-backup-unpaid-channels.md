# owners 8: after a long declared loss, relays are not paid for channels that survive

**Partly fixed.**

- **Found by** an outside test.
- **How it showed.** A network was restarted from a backup that was older than a channel's life and claim window, 2 days by default. A channel that had 3,001,278 bytes saved had 0 afterwards, though its relay never stopped.
- **Cause.** A relay deleted acknowledged receipts once their windows had ended, by the epochs of a log that was then undone.
- **Fix.** It keeps them for 12,960 more epochs, which is 90 days. After a loss it claims those that were saved within one window of the ledger's present epoch, before or after it.
- **Tests.** `a_ledger_that_goes_back_for_months_is_given_the_receipts_of_the_channels_that_it_had`. Expected to fail: `a_ledger_that_goes_back_for_100_days_is_given_its_receipts`.
- **Cost.** `claimed/` is 46 times as large: by estimate 50 to 100 MB for an average relay of Driftway's. A seized relay shows 90 days of channels' ids and totals, which validators saw too.
- **Rejected, and wrong guesses.** Keeping them for ever would break the promise of a bounded disk, so a backup of over 90 days still loses that pay. Claiming all that are kept would have every relay send 46 times as many receipts at each restart, to be refused.
