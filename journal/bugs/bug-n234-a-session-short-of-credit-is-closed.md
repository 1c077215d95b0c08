# N234: a client closes a session that still carries connections

**Fixed.** Rarely, a client closed a session of its own accord while connections were moving on it, and they were reset.

- **Found by** the simulation, in 1 seed of 200: seed 99 at 4a047f07, as `CutOff`.
- **Cause,** from a replay at that commit. Cancelled downloads had worn out the exit's credit window, and the client had added all three channels that it may for that.
  Then nothing was signed for one second, between two requests. `ChannelFunder::carry_on_or` took the session for stuck, with 243 MB left. One hop had the same fault.
- **Fix.** A session with money left is kept while it has connections, unless it has nothing unread and has carried nothing for 75 s. New connections already prefer other paths.
- **Test.** `a_session_that_is_short_of_credit_cuts_neither_paused_downloads_nor_a_quiet_connection`, which fails without the fix.
- **J66.** 75 s in which every connection was idle still ended such a session. Now only an upload that waits shows it stuck: `an_idle_connection_outlasts_minutes_on_a_worn_window`. If a window were ever shut to the last byte, a download on it would wait until a channel can be added.
