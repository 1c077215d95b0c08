# pay 2: A prober never gets its probes back from a sponsored relay that has left

**Fixed.**

- **Found by** an outside test.
- **How it showed.** Probers were killed before they reported. The relay was paid for 8 MB of probes, spent that and left.
- **Cause.** A relay's returning stake is the security for its debts, and a lent stake returns to the sponsor.
- **Fix.** From protocol version 3 the fees make such debts good up to 1/32 of the lent stake: 31 MB by default. Beyond that, new pay waits in the relay's bond while a drawn prober has disclosed nothing, up to what those probers could take back. In all that is at most the stake, which is the security that any other relay gives.
- **Tests.** `the_fees_repay_a_probe_that_a_sponsored_relay_has_spent`, `a_probe_that_a_sponsored_relay_has_spent_is_repaid_though_it_cost_a_tenth_of_the_stake` and `a_sponsored_relays_pay_waits_in_its_bond_only_while_a_prober_could_take_it_back`.
- **Cost.** Where some prober is always absent, up to 1 GB of a sponsored relay's pay stays bonded until 12 epochs after it leaves. A ring that sponsors itself can take 31 MB from the fees each time a relay leaves; by estimate the stake earns it more while bonded. Settling reads 13 epochs' allowances for each sponsored relay that was paid, which was not timed.
- **A second fault.** A reader found that the guarantee was skipped if pay was still held when the stake went back. `the_fees_repay_it_though_the_relay_leaves_with_pay_held` shows it.
- **Rejected.** Taking it from the lent stake, since an honest sponsor would lose stake. Repaying with no cap, since a ring could empty the fees. The guarantee alone, which was the first fix, and lost any larger debt. Keeping the pay in `held_bytes`, which was the plan: auditors require `paid = min(owed, cap)`, and the cap could expire meanwhile. The bond already had a field for pay, so no row or snapshot changed.
