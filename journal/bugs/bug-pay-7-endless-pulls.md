# pay 7: A relay that is faster than its probers is pulled in every epoch

**Fixed.**

- **Found by** an outside test.
- **How it showed.** 48 pulls in 16 epochs, where 17 are allowed.
- **Cause.** A prober drops the figure of a pull that filled its link, and the prefix's budget was charged only for figures.
- **Fix.** From version 3 an ordered pull is charged too if its prober reached the relay, and either says `prober_limited` or has declared a link that the prefix would fill.
- **Tests.** `pulls_that_fill_their_probers_links_spend_the_budget_though_they_give_no_figure`.
- **Cost.** Such a prober's pull is charged even if it had no time to make it.
- **Rejected.** Charging every ordered pull: at a launch most are not made, and newcomers would run out of budget unscored. Reporting the low figure, which would outvote faster probers.
