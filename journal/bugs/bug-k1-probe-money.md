# K1: Any relay can keep the money of every probe, and its score

**Fixed.**

- **How it showed.** A relay that revoked a probe's channel, or said that it was closed (R4), made the prober disclose a total of 0, and claimed its receipt later. Junk that ended a probe early kept 232 bytes of each, which was the ring's unexplained gain.
- **Cause.** The ledger took back later claims only on channels that were disclosed late. For the rest it trusted the prober's total, which a relay can make wrong.
- **Fix.** One rule: all that is ever saved on a disclosed channel goes back, up to the allowance. Every settlement looks at every disclosed channel that is open, and an allowance lasts for as long as one of its channels is. The prober's total no longer matters.
- **Tests.** `what_is_claimed_after_a_disclosure_goes_back_up_to_the_allowance_however_long_after`, `a_relay_that_tells_a_prober_that_its_channel_is_over_earns_nothing_from_the_probe`, `a_relay_that_answers_probes_with_junk_earns_nothing_from_them`.
  Run again, the revoking relay gave back 2.6 MB and then 613 kB an epoch, and was paid nothing. The ring that pads probes had a `ring_net_gain` of 0, where it had 25,237 (void for CPU both times).
- **Cost.** The ledger keeps the last 13 draws and what was drawn on each allowance: by arithmetic about 150 MB at Driftway's size, in memory and in snapshots. A settlement looks up each open probe channel twice. The snapshot's format changed.
- **Tries at breaking it.** A reviewer read the ledger's side. A disclosure needs the channel's own key, so no user's bytes can be taken, and every refund draws on an allowance. One way for a relay to keep a probe was found, and run: [N9](bug-n9-closed-probe-forgotten.md).
