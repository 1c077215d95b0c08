# N9: A relay that closes a probe's channel halves the time to disclose it

**Fixed.**

- **How it showed.** A relay claimed a probe and closed its channel. A prober that came back 7 to 12 epochs later, which is in time, got nothing back.
- **Cause.** An allowance lasts for 12 epochs, and a closed channel was forgotten after `closed_epochs`, which is 6.
- **Fix.** A closed channel also stays for as long as the allowances of its opening epoch do, if its relay had a committee then. A wallet keeps closed channels for those 12 epochs too.
- **Tests.** `a_probe_whose_channel_its_relay_closed_at_once_goes_back_for_twelve_epochs` and `a_relay_that_closes_a_probes_channel_does_not_shorten_the_time_to_disclose_it` failed before, and pass. The model in the ledger's random test says exactly when a channel goes, so it was given the new rule, and is still exact. A second reader has not checked that change.
- **Cost.** A rule changed, and no encoding. Closed channels that are young stay up to twice as long: by arithmetic at most 0.4 GB more at Driftway's peak, in memory and in snapshots.
- **Tries at breaking it.** None yet.
