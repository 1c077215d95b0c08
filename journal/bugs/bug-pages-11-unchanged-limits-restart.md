# pages 11: Saving unchanged limits restarts the relay

**Fixed.**

- **Found by** an outside test.
- **How it showed.** A download was cut at 3.7 of 20 MB.
- **Cause.** Every save restarted it, so that a file that had been edited by hand would take effect.
- **Fix.** It restarts only if the limits differ from the file's or from those in force. Saving also no longer waits for an invitation (a part of pages 12), and refuses a speed over 1 Tbps (a part of pages 14).
- **Tests.** `only_a_change_of_limits_restarts_the_relay_and_it_waits_for_no_invitation`.
- **Cost.** None.
