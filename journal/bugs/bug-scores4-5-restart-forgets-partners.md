# scores4 5: After validators restart, no lead finds a partner

**Fixed.**

- **Found by** an outside test.
- **How it showed.** Scores fell from 22 or 23 Mbps to 9, one prober's link, for the whole extended epoch.
- **Cause.** Validators keep probers' addresses in memory. A prober announced once in an epoch, and a lead forgot them with each pass.
- **Fix.** A prober announces 8 times in an epoch, and at once when an outage has extended it. A lead keeps the addresses that it knows. While it knows too few for a team, it asks again after 1/80 of an epoch, where it waited 1/8.
- **Siblings, by reading.** A lead counted its dead hosts' links, and so invited nobody in their place. A prober that moved was not found until the next epoch. A partner set its whole booking aside for the first relay of a prefix, so one that claimed too much left its neighbour nothing: bytes are now charged as they arrive. These three have no test of their own.
- **Tests.** `teams_form_in_an_epoch_that_a_restart_of_all_validators_has_extended`.
- **Cost.** 400 probers send each validator 5 announcements a second, up from 0.7.
