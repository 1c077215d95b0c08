# pay 2: A prober never gets its probes back from a sponsored relay that has left

**Partly fixed.**

- **Found by** an outside test.
- **How it showed.** Probers were killed before they reported. The relay was paid for 8 MB of probes, spent that and left.
- **Cause.** A relay's returning stake is the security for its debts, and a lent stake returns to the sponsor.
- **Fix.** From protocol version 3 the fees make such debts good, up to 1/32 of the lent stake: 31 MB by default. The row shows it in `returned_bytes`.
- **Tests.** `the_fees_repay_a_probe_that_a_sponsored_relay_has_spent`.
- **Cost.** A ring that sponsors itself can take that much from the fees each time a relay leaves. By estimate, the stake earns it more while bonded.
- **Rejected.** Taking it from the lent stake, since an honest sponsor would lose stake. Repaying with no cap, since a ring could then empty the fees.
- **What is left.** A larger debt is lost: `a_probe_that_a_sponsored_relay_has_spent_is_repaid_though_it_cost_a_tenth_of_the_stake` is expected to fail. Left to try: hold a sponsored relay's pay beyond the cap until its probers have reported.
