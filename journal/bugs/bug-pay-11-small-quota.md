# pay 11: Probes use far more than a tenth of a small quota

**Partly fixed.**

- **Found by** an outside test.
- **How it showed.** Probes came to 26% of a quota of 5 GB, and 108% of 1 GB.
- **Cause.** The claim budgeted only the payload. Handshakes, proofs and framing cost about 250 kB an epoch whatever the claim: 1.1 GB a month.
- **Fix.** That is taken off the budget first, which keeps the promise from 15 GB up. Under that the relay no longer says that probes take a tenth, and says what they do take.
- **Tests.** `probes_take_a_tenth_of_a_small_quota_with_their_handshakes`. Expected to fail: `probes_take_a_tenth_of_a_quota_of_5_gb`.
- **Cost.** Any quota's claim is 0.3 Mbps lower.
- **What is left.** No claim can help under about 11 GB, where the overhead alone is a tenth. Such a relay would have to be probed in only some epochs, and keep its score in the rest, which changes the draw and the caps. Refusing such a quota would stop relays that run today, and leaving probes out of the count would break the quota itself.
