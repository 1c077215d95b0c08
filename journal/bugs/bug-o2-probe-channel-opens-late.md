# O2: A probe's channel that opens late loses its fee, and is locked for two days

**Fixed.**

- **How it showed.** A channel that opened after its epoch got no fee back, and its relay was never told to close it.
- **Cause.** The ledger looked for an allowance only in the epoch of the opening, when the prober was no longer on that committee.
- **Fix.** A channel with nothing saved may take one of the places for channels in an earlier allowance of that prober at that relay. That refunds its fee and lists it, and takes back no bytes.
- **Tests.** `a_probes_channel_that_opens_an_epoch_late_is_refunded_and_its_relay_is_told_to_close_it`, `an_earlier_allowance_takes_back_no_bytes_from_a_channel_that_opened_later`.
- **Cost.** None.
- **Tries at breaking it.** Read only. A prober can have the fees of other unused channels back this way, but no more of them than its allowances have places for, and no bytes.
