# N21: A probe of a prober's own first hop is never disclosed late

**Partly fixed.** A prober that sets `first_hops`, and restarts between probing one of those relays and disclosing that probe, leaves that relay the probe's money.

- **How it showed.** A prober whose reports were lost for an epoch never disclosed its probe of its own first hop, whether it restarted or not.
- **Cause.** Late disclosures are made from the wallet, which does not record what a channel was for. Every channel to a first hop was taken for that hop's pay. Without a restart this was new, and came with the fix for [P9](bug-p9-prober-loses-its-disk.md).
- **Fix.** A prober remembers which channels it opened for probes in this run. For the rest, not tried yet. Disclosing every channel to a first hop would take back pay that the hop has earned. The best lead is to derive hops' channels from keys of their own, which would outlast a lost disk too.
- **Tests.** `a_prober_that_was_cut_off_discloses_a_probe_of_its_own_first_hop` failed before, and passes. `a_prober_that_restarts_discloses_a_probe_of_its_own_first_hop` is expected to fail.
- **Cost.** None.
- **Tries at breaking it.** By reading only. Both of a probe's channels are noted, and the one that pays a first hop is not, so no hop loses pay that it earned. Nothing new was found.
