# scores4 9: With the census voted off, rows still deal by the last one

**Partly fixed.**

- **Found by** an outside test.
- **How it showed.** `relay explain` told a new relay that it gets few users until the next census, which never comes. The directory dealt it by its score.
- **Cause.** Only the dealer reads the policy. The last census stays in the rows for up to 48 epochs.
- **Fix.** `relay explain` and the explorer's page of the newest epoch read the policy, and say that no census is in force.
- **Still open.** `dealt_bps` and `in_force` are certified, so they need a new protocol version. The relay's own page still follows the rows, since no message tells a relay this setting.
- **Tests.** Expected to fail: `no_census_is_in_force_once_it_has_been_voted_off`. The two texts have no test but the outside one.
- **Cost.** `relay explain` asks the validators one question, and waits 5 s if none answers.
