# N51: Bytes lost in a broken connection keep the end of a deposit from being spent

**Fixed.**

- **Found by** its fixer, on reading the simulation's excuses.
- **How it showed.** The simulation took what failed transfers lacked off a user's funds, up to a credit window. Without that excuse a channel stops with up to a window still shown as prepaid.
- **Cause.** A relay counted all debt against the deposit, also debt that will never be signed for.
- **Fix.** Once streams have been short of credit for 1.5 s, the debt of those that have ended no longer counts against the deposit. It still takes up the credit window. The simulation's excuse is gone.
- **Tests.** `bytes_that_a_broken_connection_lost_leave_the_whole_deposit_to_spend`, and `a_client_that_never_pays_gets_one_window_however_long_it_waits`.
- **Cost.** A relay can carry up to one credit window beyond a deposit. It loses no more than a window to a channel, as before.
- **Tries at breaking it.** A tester killed a client in mid-download during a halt, once. It spent everything, where 1.3 MB was left before the fix. No hostile client was run.
