# money4 3: A cap misses the links that are finished afterwards

**Fixed.**

- **Found by** an outside test of 30d6a837.
- **How it showed.** `gift --every` was cut short, capped and run again. A link paid 50 MB under a cap of 10.
- **Cause.** The rest of a campaign got its order's terms. The summary showed the first batch's cap as everyone's.
- **Fix.** The rest get the lowest cap that the ledger has for the campaign, so it holds from another machine too. A cap is refused while no link renews yet, since the ledger has nowhere to keep it. The summary shows the highest cap, so a campaign that 30d6a837 left mixed says so, and `gifts cap` mends it.
- **Tests.** `a_cap_holds_for_the_links_of_a_campaign_that_is_finished_afterwards`.
- **Rejected.** Refusing every cap on an unfinished campaign would leave a giver who cannot afford to finish it no way to pause it.
