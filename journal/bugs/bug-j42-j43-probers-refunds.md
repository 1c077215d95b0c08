# J42 and J43: A prober gets back too little, or too much

**Partly fixed.** Both come from a reading of the journal.

## J42: a killed prober that stays away for 12 epochs loses one epoch's probes

- **Cause.** The ledger kept each epoch's allowances and closed channels only so long.
- **Fix.** From version 3 the ledger notes the last 4 epochs in which each prober may have been running: those in which it reported or bonded, and the next in which it was drawn. It keeps those epochs' allowances for `hold_epochs`, a week. It also keeps the channels that were opened then to relays where that prober has disclosed nothing. One that expires meanwhile returns its change on time, and stays as closed. The prober and its wallet keep their side for as long.
- **Cost.** Memory and snapshots, while probers are away: at worst 12 more epochs' allowances at 40,000 relays, about 150 MB by arithmetic, and the kept channels. Past that bound the oldest epochs go first. A relay can have a probe taken back a week after it was paid for. No sponsored relay's pay waits in its bond for those, and no fees are set aside.
- **Rejected, and wrong guesses.** Keeping every epoch for a week takes gigabytes. Disclosing before the probe shows it to a colluding validator. We had thought that a longer limit must cost in proportion, but a prober leaves only one gap however long it is away.
- **A second fault.** Version 3's part of a snapshot was read if any bytes were left, so a snapshot that was cut just there still parsed, with another digest, and no later version could have added to it. The version now says whether that part is there.
- **Our first fix missed a case.** A prober that had left was refused under every epoch, and sent its old channels again in each. It now takes a refusal of those as final: `a_prober_that_left_long_ago_stops_disclosing_what_the_ledger_has_forgotten`.
- **On the real programs,** three killed probers stayed away for 18 epochs. All 509 kB came back, with their disks and without, and `verify` passed.
- **Tests.** `a_wallet_keeps_all_the_closed_channels_of_its_last_epochs_for_as_long_as_pay_is_held`, `a_killed_prober_gets_its_probes_back_though_it_stays_away_for_long`, `an_absent_prober_gets_its_last_probe_back_once_though_the_channel_has_closed_or_expired`, `no_channel_waits_for_probers_that_are_present_or_for_longer_than_pay_is_held`.
- **What is left.** After a week the relay's pay for those bytes may have been burned, so nothing is taken back. Nor does a relay that has left with its stake repay. Expected to fail: `a_prober_that_is_absent_for_over_a_week_gets_its_last_probe_back`.

## J43: a prober takes eight credit windows unsigned, at no cost

Open, and no fix was built. Opening fees go back for eight channels of a probe. An honest pull from four machines needs all eight, and the ledger cannot see unsigned bytes. Keeping the fees of unused channels would charge honest probers for every relay that is down.

Expected to fail: `a_prober_that_opens_eight_channels_and_signs_for_nothing_pays_some_fee`.
