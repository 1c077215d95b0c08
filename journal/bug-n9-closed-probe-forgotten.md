# N9: A relay that closes a probe's channel halves the time to disclose it

**Open.** A relay keeps the pay for a probe if it closes the channel and the prober is then away for over an hour, though probers are promised 12 epochs.

- **How it showed.** A relay claimed 100,000 bytes and closed the channel. A disclosure 11 epochs later took nothing back.
- **Cause.** The ledger forgets a closed channel after `closed_epochs`, which is usually 6, and then has nothing to check a disclosure against.
- **Fix.** Not tried yet. A `closed_epochs` of 13 would do, and would about double the closed channels that every validator keeps, users' too.
- **Tests.** Expected to fail: `a_relay_that_closes_a_probes_channel_does_not_shorten_the_time_to_disclose_it`.
- **Cost.** None.
- **Tries at breaking it.** None yet.
