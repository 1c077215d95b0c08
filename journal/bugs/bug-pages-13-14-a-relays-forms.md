# pages 13, 14: A relay's forms lose or mix up what was typed

**Fixed.**

- **Found by** an outside test.
- **How it showed.** An amount to pass on came back in the Sell form. "At least 104.8 MB" refused 0.1048 GB. One bad limit discarded the others. "This month" exceeded "Carried". `/epochs/abc` showed a parser's error.
- **Cause.** Two forms shared one field, and a refused form was filled from the file. Amounts are rounded down. The month counts overhead too.
- **Fix.** Each form gets back only what was typed into it, and the pass-on form shows the order in force. The least amount is rounded up. The month's tile says what it counts, and the explorer has a page for a bad address.
- **Tests.** `an_amount_to_pass_on_stays_in_its_own_form_and_the_least_that_is_named_is_taken`, `one_bad_limit_loses_none_of_the_others`, `every_page_agrees_with_the_ledger`.
- **Cost.** None.
