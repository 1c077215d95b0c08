# pay 11: Probes use far more than a tenth of a small quota

**Partly fixed.** The fix needs version 3.

- **Found by** an outside test.
- **How it showed.** Probes came to 26% of a quota of 5 GB, and 108% of 1 GB.
- **Cause.** The claim budgeted only the payload. Handshakes, proofs and framing cost about 250 kB an epoch whatever the claim: 1.1 GB a month.
- **First fix.** That is taken off the budget first, which keeps the promise from 15 GB up. No claim can help under about 11 GB.
- **Second fix.** Such a relay is probed on demand. It claims 1 Mbps while its spare cap does not cover what it is owed, and otherwise nothing. From version 3 a claim of 0 gets no probes, pulls or sinks, and no score. Spare cap ages only in scored epochs, so it waits for the next users. Probes then take about 1/75 of what users do.
  Caps are as they were, so it inflates nothing: a relay could always choose its epochs, by being off or barred.
- **Rejected.** We had thought that the relay must keep its score between probes, which breaks promise 4. Probing in every n-th epoch makes its pay wait for hours, and costs an idle relay as much as a busy one. Refusing such a quota would stop relays that run today.
- **Tests.** `probes_take_a_tenth_of_a_quota_of_5_gb`, `a_relay_with_a_small_quota_is_probed_only_while_it_is_owed_pay`, `a_relay_that_claims_nothing_is_not_probed_has_no_score_and_keeps_its_history`.
- **Cost.** Between its spells it is dealt as an unscored relay, and its pay can be held for two epochs. Each spell takes two registrations.
- **Limits.** Probes go on while pay is owed and no score comes, as with most probers down. Beside a neighbour it misses the prefix's pulls, so a spell can order three. A first form of the test had spent that budget, and its pay waited 16 epochs ([J39](bug-j39-neighbours-delay-a-newcomer.md)). With epochs under about a minute they take over a tenth of what a busy relay carries.
