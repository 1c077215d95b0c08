# N21: A probe of a prober's own first hop is never disclosed late

**Fixed.**

- **How it showed.** A prober whose reports were lost for an epoch never disclosed its probe of its own first hop, whether it restarted or not.
- **Cause.** Late disclosures are made from the wallet, which did not know what a channel was for. Every channel to a first hop was taken for that hop's pay. Disclosing them all would take back pay that the hop has earned.
- **Fix.** A channel's key has a place in the wallet's sequence. To a first hop, probes use even places and the hop's pay uses odd ones. Nobody else can see a place, and a wallet that is read back from the ledger has them all.
  This replaces a list in memory, which a restart lost. Sizes of their own for hops' channels would have told a relay that reads the log when a probe begins.
- **Tests.** `a_prober_that_was_cut_off_discloses_a_probe_of_its_own_first_hop` and `a_prober_that_restarts_discloses_a_probe_of_its_own_first_hop` both failed before.
  `a_channel_gets_the_parity_that_is_asked_for_and_keeps_it_through_a_lost_disk` covers the wallet.
- **Cost.** With no note of the right parity in hand, a prober with `first_hops` first exchanges one, which takes a few blocks.
- **Tries at breaking it.** By reading only. The parity is read by the `first_hops` of the day. An operator who changes them between a crash and the next start can leave a new hop one probe's money, or take up to one probe's allowance from an old one.
  A tester ran probers behind a first hop through stops, kills, wipes and cuts. The probed relay kept nothing.
