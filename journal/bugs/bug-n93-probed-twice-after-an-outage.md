# N93: After an outage a prober probes twice on one allowance, and the relay is paid the excess

**Fixed.**

- **Found by.** A tester of the ledger's rules.
- **How it showed.** The validators and a relay with no users were killed for 20 s in mid-probe. The relay was paid 275,176 bytes for good, in a race that 3 outages of 9 hit.
- **Cause.** An outage stretches the epoch, and a prober then makes another pass over the relays that it has not reported on. A probe that failed in the outage has no report, but had used part of the allowance.
- **Fix.** Another pass leaves out every relay that the prober has begun to fetch from, as a restart does. A second probe that was held to the rest of the allowance could have read low.
- **Tests.** `a_probe_that_an_outage_cut_short_is_not_made_again_on_the_same_allowance`.
- **Cost.** That relay is a report short in that epoch. If half of its committee were in mid-fetch, its score is withheld and its pay waits.
- **Tries at breaking it.** The tester's case was run three more times, and in 9 outages the relay kept nothing.
  In a tester's two runs of repeated outages in mid-probe, the relay kept nothing.
