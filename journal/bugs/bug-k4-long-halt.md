# K4: 12 to 36 hours into a halt, relays close funded channels

**Fixed.**

- **How it showed.** With no quorum, requests failed half a claim window after a channel's nominal expiry, with 131 MB unspent. Also reported as P6 and S9.
- **Cause.** A relay that heard nothing counted epochs by its own clock. The client too gave a channel back by its guess at the epoch, if it had a successor.
- **Fix.** Only a certified epoch ends a channel, at either end. The client's guess still tells it when to open a successor.
  After half a claim window without an epoch, the relay's page and log say that its pay is at risk.
- **Tests.** `a_funded_channel_is_served_through_a_long_halt_and_the_operator_is_told`. The outside check's long halt, run again, is served to its end. The client's half has no test of its own.
- **Cost.** A relay that is cut off from a running ledger for days serves channels that have been refunded, and is not paid for that.
- **Tries at breaking it.** Only read: every place where a relay refuses, ends or forgets a channel now uses a certified epoch. Nothing was found.
