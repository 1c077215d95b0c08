# clients4 3: A connection that is moved from a silent exit misses what its site had sent

- **Found by** an outside test.
- **How it showed.** A listener on a feed missed the events that were sent while its exit was paused, and saw a clean end.
- **Cause.** Having sent nothing counted as safe to repeat, even after the exit had reached the site.
- **Fix.** Once the exit has said that it has connected, only a connection that has sent a TLS hello and no more can move. One that was opened early moves as soon as it sends its hello. A dial that the exit has not answered is still tried elsewhere: its application has had no connection yet, and refusing that would fail every dial at a silent exit.
- **Tests.** `a_listener_misses_nothing_that_its_site_says_while_its_exit_is_silent`. The case of `a_connection_that_has_sent_only_a_hello_goes_to_another_exit` that sent nothing asserted this bug, and now sends its hello just as the exit falls silent.
- **Cost.** A silent connection at an exit that has died is reset, and not moved.
