# scores4 1: After an outage, probers lose whole pulls to relays

**Fixed.**

- **Found by** an outside test.
- **How it showed.** The ledger and the links were down from the middle of an epoch with pulls. Relays with no users kept up to 191 MB of probes.
- **Cause.** The extended epoch's probe opened its channels again. The first try's unused ones had been disclosed, and filled the 8 that an allowance covers.
- **Fix.** A probe that has fetched nothing keeps its channels open and undisclosed, and the next try takes them up. A partner's are kept apart, since a partner can have them closed. If the next team needs more, those that carried bytes are disclosed first.
- **Siblings, by reading.** A probe that had waited for a halted ledger until the epoch's planned end counted as made, and was not made again. A channel's funds were taken from the size that was asked for, though the wallet may answer with a smaller one that was ordered earlier.
- **Tests.** `a_probe_that_an_outage_kept_from_fetching_is_made_on_the_same_channels`, `channels_that_carried_bytes_are_disclosed_before_unused_ones`.
- **Cost.** A channel that carried no payload is closed once its relay's row lists it, an epoch or two later than before. If the second try needs other sizes and the total passes 8, the fees of the unused ones (1 MiB each) come back only out of an earlier allowance.
