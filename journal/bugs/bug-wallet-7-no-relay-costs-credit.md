# wallet 7 and J54: Finding that no relay is listed costs credit

**Fixed.**

- **Found by** an outside test.
- **How it showed.** Each try cost about 25 passes, where the guide said that nothing was paid, and the refused campaign was listed.
- **Cause.** Only a pass showed whether a relay is listed, and they were bought 24 at a time.
- **Fix.** From version 3 the wallet first asks validators `HasRelays`, which is free. Under version 2 it buys one pass alone. A campaign that has cost nothing is not listed.
- **Tests.** `finding_no_relay_costs_nothing`, `finding_no_relay_costs_at_most_one_pass`, `a_campaign_that_is_refused_for_want_of_relays_is_not_listed`.
- **Cost.** One more message.
- **Rejected, and wrong guesses.** The roster is free to read, but lacks a relay that joined in this epoch, which is the founder's very case.
- **What is left.** A title above one column of labels cannot be told from a label, so that part of J54 has no fix. Another is open: a pass is its proof, which our ledger gives only while the order is valid, so a campaign that is resumed after 6 epochs buys again the 24 or fewer that were on their way, for 1 MiB each. Expected to fail: `invitations_that_are_resumed_after_hours_pay_for_each_pass_once`. Saving each proof as it comes would not help when the answer is what was lost. The ledger could prove a pass for its whole life of 3 days, but that life counts from the proof, so a second proof would double it. A pass would have to carry its date, in a new message, and a longer absence would still lose it. Neither was built. Its last part, a relay's stake of 0, now reads "an unknown amount".
