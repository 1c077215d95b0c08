# limits 5: a validator that is cut off reports no traffic

**Fixed.**

- **Found by** an outside test.
- **How it showed.** `/v1/usage` answered 200 with no traffic and no users, while its peers showed 60 Mbit/s. That is what a blackout looks like.
- **Cause.** Silent members' sums were dropped, and what was left was given as the network's. The metrics and the explorer did the same, and so did a validator that had just started.
- **Fix.** The totals are unknown until a validator has heard a quorum for a whole period of reports. The route then answers 503, the gauges are absent, and the page says "Unknown".
- **Rejected.** The read barrier, as on other routes. It would hide a blackout whenever the ledger halts, also for want of witnesses.
- **Tests.** `a_bonded_relays_usage_is_shown_by_every_validator_until_it_stops_reporting`, whose end now stops two of four.
- **Cost.** No figures for 40 s after a start, or while over a third of the validators are out of reach.
