# clients4 16: A resting client goes on calling out

- **Found by** an outside test.
- **How it showed.** With epochs of 10 s it sent 47 to 74 packets in 90 s of rest. With default epochs it called after 16 minutes.
- **Cause.** The survey of passes, the purchase of spare passes and the daily question for mirrors slept by the clock, and not through a rest.
- **Fix.** All three wait for the rest to end.
- **Tests.** `a_resting_client_puts_off_the_survey_of_its_passes`.
- **Cost.** An idle client learns of new relays only when it wakes, which it does at least once in a channel's life.
