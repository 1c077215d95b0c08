# keepers 3: A relay that is cut off drops settled epochs from its statement

**Fixed.**

- **Found by** an outside test.
- **How it showed.** A user came while the relay could not reach the validators. `relay statement --csv` then lacked three epochs for good.
- **Cause.** The user's proof showed that those epochs had settled, so four failures to fetch a row were taken to mean that it was pruned.
- **Fix.** A try that reached nobody counts only if the ledger answers another question just afterwards.
- **Tests.** `a_relay_that_is_cut_off_and_hears_of_later_epochs_from_a_user_skips_no_row`.
- **Cost.** One more read for each such try.
- **Rejected, and wrong guesses.** Never counting such tries could leave a relay waiting for ever for a row that only a dead validator has.
