# stakes 1 and 2: A sponsored relay that is still running is unbonded

**Fixed.**

- **Found by** an outside test.
- **How it showed.** After 4 weeks with no score and no users, a healthy relay was unbonded, and its 20 MB of held pay was burned. One that rested on a used quota never resumed. No release had this.
- **Cause.** [J53's fix](bug-j53-vanished-relays-stake.md) took only scores and receipts as signs of life, and assumed that held pay is gone within a week. But it does not age without a score.
- **Fix.** A lapse burns no held pay, which [waits for the relay](bug-j53-vanished-relays-stake.md). Registering counts as a sign of life, and a sponsored relay registers again every `hold_epochs`, resting or not.
- **Tests.** `a_sponsored_relay_loses_no_held_pay_however_long_its_score_is_withheld`, `a_running_relay_keeps_its_loan_though_it_rests_or_has_no_score_for_weeks`.
- **Cost.** One transaction a week. A relay that only keeps registering keeps its sponsor's stake locked.
- **Our first fix missed a case** (branches 3, from another outside test). A relay that rested through a restart of the network had no valid certificate of its prefix, and so never registered. It now gets a new one, and the second test covers that.
