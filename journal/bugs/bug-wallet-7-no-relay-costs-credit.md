# wallet 7 and J54: Finding that no relay is listed costs credit

**Partly fixed.** Wallet 7 is fixed, and part of J54 is left.

- **Found by** an outside test.
- **How it showed.** Each try cost about 25 passes, where the guide said that nothing was paid, and the refused campaign was listed.
- **Cause.** Only a pass showed whether a relay is listed, and they were bought 24 at a time.
- **Fix.** From version 3 the wallet first asks validators `HasRelays`, which is free. Under version 2 it buys one pass alone. A campaign that has cost nothing is not listed.
- **Tests.** `finding_no_relay_costs_nothing`, `finding_no_relay_costs_at_most_one_pass`, `a_campaign_that_is_refused_for_want_of_relays_is_not_listed`.
- **Cost.** One more message.
- **Rejected, and wrong guesses.** The roster is free to read, but lacks a relay that joined in this epoch, which is the founder's very case.
- **What is left.** A title above one column of labels cannot be told from a label, so that part of J54 has no fix. Its last part, a relay's stake of 0, now reads "an unknown amount".
- **Passes bought twice.** A pass is its proof, which the ledger gave only while the order was valid. So a campaign that was resumed after 6 epochs bought again the 24 or fewer that were on their way, for 1 MiB each. Saving each proof does not help when the answer is what was lost, and proving a plain pass later would double its life, which counts from the proof. Version 3 has `DatedPass`, which is answered for its whole life and carries its date. A resumed campaign first repeats up to 48 old orders, which are either proved or refused. With real programs, a killed campaign of 100 invitations paid for 19 passes before, and for 10 now. That costs each validator 28 bytes and an index entry for 3 days for each such pass. Tests: `invitations_that_are_resumed_after_hours_pay_for_each_pass_once`, `a_dated_pass_that_is_proved_late_lasts_no_longer_and_none_is_sold_late`.
- **Still bought twice.** A campaign that is resumed after 3 days buys those passes again, since they have expired. Under version 2 it does so after 6 epochs. Expected to fail: `invitations_that_are_resumed_after_four_days_pay_for_each_pass_once`.
