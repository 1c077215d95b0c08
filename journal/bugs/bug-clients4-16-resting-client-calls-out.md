# clients4 16: A resting client goes on calling out

- **Found by** an outside test.
- **How it showed.** With epochs of 10 s it sent 47 to 74 packets in 90 s of rest. With default epochs it called after 16 minutes.
- **Cause.** The survey of passes, the purchase of spare passes and the daily question for mirrors slept by the clock, and not through a rest.
- **Fix.** All three wait for the rest to end. **That is only a part.** In about half of its seeds the test still sees one dial in 45 minutes, whose cause was not traced. And `follow_head` in the uplink asks for a head every 3 to 9 epochs, at rest too.
- **Tests.** `a_resting_client_dials_nobody` is expected to fail, and asserts today's bound.
- **Cost.** An idle client learns of new relays only when it wakes, which it does at least once in a channel's life.
