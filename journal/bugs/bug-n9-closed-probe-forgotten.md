# N9: A relay that closes a probe's channel halves the time to disclose it

**Fixed.**

- **How it showed.** A relay claimed a probe and closed its channel. A prober that came back 7 to 12 epochs later, which is in time, got nothing back.
- **Cause.** An allowance lasts for 12 epochs, and a closed channel was forgotten after `closed_epochs`, which is 6.
- **Fix.** A closed channel also stays for as long as the allowances of its opening epoch do, if its relay had a committee then. A wallet keeps closed channels for those 12 epochs too.
- **Tests.** `a_probe_whose_channel_its_relay_closed_at_once_goes_back_for_twelve_epochs` and `a_relay_that_closes_a_probes_channel_does_not_shorten_the_time_to_disclose_it` failed before, and pass. The model in the ledger's random test says exactly when a channel goes, so it was given the new rule, and is still exact.
- **Cost.** A rule changed, and no encoding. Closed channels that are young stay up to twice as long: by arithmetic at most 0.4 GB more at Driftway's peak, in memory and in snapshots.
- **Tries at breaking it.** By reading only. The channel and its allowance go at the same settlement, putting it back refunds nothing twice, and a channel that closes by being used up is kept too. Nothing was found.
  The changed model is as strict: it still says exactly when each channel goes, and takes who had a committee from the published rows, not from the code that keeps the channel.
