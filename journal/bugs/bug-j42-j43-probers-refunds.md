# J42 and J43: A prober gets back too little, or too much

**Open.** Both come from a reading of the journal. No fix was built.

| Bug | Cause | Why the obvious fix fails | Expected to fail |
| --- | --- | --- | --- |
| J42. A killed prober that stays away for 12 epochs loses one epoch's probes | The ledger keeps each epoch's allowances and closed channels only so long | Those are about 6 MB an epoch at 40,000 relays, besides the channels, and any limit has the same edge. Disclosing before the probe shows it to a colluding validator. | `a_killed_prober_gets_its_probes_back_though_it_stays_away_for_long` |
| J43. A prober takes eight credit windows unsigned, at no cost | Opening fees go back for eight channels of a probe | An honest pull from four machines needs all eight, and the ledger cannot see unsigned bytes | `a_prober_that_opens_eight_channels_and_signs_for_nothing_pays_some_fee` |
