# pages 8 and 10: A relay's page is wrong during a halt, and after it

**Fixed.**

- **Found by** an outside test.
- **How it showed.** A relay that was paused in a halt reported it 7 minutes after its end (8). One that restarted in a halt showed "0 B at stake" and "not earning yet" (10).
- **Cause.** A resting relay does not register, so its last error stayed. An account that had not been read was shown as empty, and every fault as a relay that had never earned.
- **Fix.** A resting relay drops that error. An unread stake is shown as unknown, and a relay that has earned is "rejoining" or "needs attention".
- **Tests.** `a_relay_that_began_to_rest_in_a_halt_does_not_report_it_once_it_is_over` and `a_relay_that_starts_in_a_halt_does_not_say_that_it_has_no_stake`.
- **Cost.** None.
