# J37: A relay with a tiny quota is never paid in full

**Partly fixed.** By the model, any quota is now paid in full with epochs of 10 minutes. Users with no other relay are still slowed meanwhile ([N142](bug-n142-quota-is-never-paid.md)).

- **Found by** a reading of N142's entry.
- **How it showed.** With a score under about 30 kbps, the quota ended while pay was still held.
- **Cause.** The relay kept back 1/4 of what it was owed. But users keep 5 kbps and probes' handshakes take 3.3, however low the score. N142's model left both out.
- **Fix.** It keeps back 3/2 of what users and probes will really take, if that is more.
- **Since then.** A quota under 15 GB is [probed on demand](bug-pay-11-small-quota.md) at 1 Mbps, so from version 3 no quota gives such a score. 1 GB is paid off in about 2 hours, where it took 3 days.
- **What is left.** Where those take over 2/3 of what they earn, as with a few GB and epochs of seconds, it keeps 1/4 as before. A larger reserve would leave users next to none of the quota. Users who stay could have 9/10 of the quota at full speed only by getting half as much in the rest, which we did not think better. No live relay has been watched through a pay-off.
- **Tests.** `a_tiny_quota_lasts_until_it_has_been_paid_though_probes_handshakes_take_much_of_it`. Expected to fail: `users_with_no_other_relay_get_the_full_speed_for_nine_tenths_of_a_quota`.
- **Cost.** With 1 GB, users are slowed after 70% of it, and not 80%. From 2 GB up nothing much changes.
