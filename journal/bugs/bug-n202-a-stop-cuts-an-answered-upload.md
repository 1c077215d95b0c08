# N202: A stop cuts an upload whose application has had a whole answer

**Partly fixed.** A clean stop delivers it. An application that has closed, or has read a whole answer and written its last byte, cannot be told that its upload was cut by a kill, a lost exit, or a stop that gave up after 5 minutes without progress. The site sees a reset.

- **Found by** a tester of [N68's fix](bug-n68-session-closed-under-an-upload.md).
- **How it showed.** A site ended its side, or answered a plain request, and then read 700 kB at 64 kB/s. The application wrote it all and saw a clean end. The client got SIGTERM, and the site was reset at 130 to 160 kB.
- **Cause.** A stop resets every connection, but an application that has read the end and written its last byte no longer hears a reset.
- **First fix.** Before it stops, a client waits up to 30 s for uploads that went on after such an answer (`proxy/late_upload.rs`), and warns if they have not finished. A second signal ends the wait.
  The rest cannot be told to the application. Only holding the site's end back until the upload has arrived would do that, and an application that waits for that end before it sends would then hang. Over TCP, a sender whose machine dies is no better off.
  An upload that was all in the session before the answer came is not waited for. An exit acknowledges a session's uploads together, so that wait would hold up every stop that comes during any other upload.
- **Second fix.** A stop waits for every upload, answered or not (`proxy/upload.rs`), since an application's close can be queued behind its upload where the proxy cannot see it. An upload is a burst of 32 KiB or more, or anything before a close.
  The wait lasts while the upload moves, up to 5 minutes. An application that sends 16 MiB more is still writing, so it is reset and hears that. The proxies take no new connections meanwhile.
  An exit acknowledges a session's uploads together, and never the rest of one that was reset. Subtracting the backlog that stood when the connection opened was considered, and dropped: that backlog may be in flight, and the end of the upload would then be cut.
  Acknowledgements for each stream would make the wait exact, and were not built.
- **Tests.** `a_stop_waits_for_an_upload_whose_application_has_had_a_whole_answer`, `a_stop_waits_for_an_answered_upload_whose_site_has_paused`, `a_stop_delivers_the_upload_of_an_application_that_has_closed`, `an_endless_upload_does_not_hold_a_stop_and_both_its_ends_see_an_error`.
  Expected to fail: `an_application_that_has_had_a_whole_answer_learns_that_a_kill_has_cut_its_upload`. Its bound: `an_answered_upload_that_a_kill_cuts_is_an_error_to_its_site_and_to_any_further_write`.
  Run again, the 700 kB arrived whole by SOCKS and as a plain request, and so did 3 MB at 300 kB/s over two hops. Those stops took 4 to 11 s.
- **Cost.** A stop during a slow upload takes up to 5 minutes. One that follows an upload can wait 80 s needlessly, if its session has ever had another upload reset. A second signal ends either wait.
- **Tries at breaking it.** Of the first fix, by its author: 2 MB at 20 kB/s was cut after 30 s, with the warning, and a second signal stopped the client at once. With a site that had not answered, the stop took 0.1 s and both ends were reset. No site saw a clean end of a cut upload.
  A tester found that the first fix gave up, with no warning, on an upload that had not moved for 10 s, as at a site that read 30 kB/s or had paused. It now gives up after 80 s. Run again, those uploads arrived whole.
  The tester also found that a stop does not wait in a tunnel whose site has answered and not ended its side, since the proxy cannot see that the answer is whole. An application that has closed hears no reset. Waiting for those too was not tried.
- **Third fix.** A tester sent SIGTERM within milliseconds of an application's close. In 5 of 12 trials the upload was cut, and once the site read a clean end after 0 of 1000 bytes.
  A stop waited only for uploads that it already knew of. It missed bytes unread in a proxy's socket, connections still being opened, and what had been sent before the exit's answer.
  Now the proxies run on for 0.2 s, a connection holds a stop until 0.2 s after it has opened, so does a blocked write, and an upload found during the wait joins it.
  The clean end was the exit's: it set its socket to reset only after connecting, so a dial that was cancelled just after the handshake closed cleanly. The socket is now set before.
  Tests: `a_stop_delivers_an_upload_that_the_proxy_has_yet_to_read`, `a_dropped_attempt_is_reset_and_a_dropped_connection_is_not`.
  Cost: 0.2 s on each stop, and a dial that hangs holds a stop until it times out. An idle application that writes and closes in the instant between the wait's end and the reset is still not told; its site sees a reset.

## J78 and J115: slow uploads

- **Cause.** An exit gave a site up after 75 s of a shut window, though it answered every probe. A stop gave up after 80 s without progress, and after 5 minutes whatever the progress.
- **Fix.** An exit waits nearly 5 minutes for such a site, and a stop as long. A stop has no limit in all, but resets an application that is still writing after 5 minutes, which hears that.
- **Tests.** `a_stop_delivers_an_upload_whose_site_pauses_for_two_minutes`, and `a_site_that_answers_probes_may_pause_for_longer_than_a_silent_one` on a real socket.
- **Cost.** A stop takes as long as its uploads, so the systemd unit has no timeout. A site that never reads holds its stream 4 times as long.
- **A relay's stop.** After `drain_seconds`, an exit now waits while a site has yet to take an upload whose end the exit has received: 30 times the drain, and at most 5 minutes. `a_stopping_relay_delivers_an_upload_that_outlasts_its_drain` passes, also on real sockets. The cost is that any user can make a stop or a restart take that long, and the exit takes no new stream meanwhile.
  An outside test broke the first form twice. All other streams ran on during the wait, even past the quota: they now end with the drain (`a_relay_that_waits_for_an_upload_ends_other_streams_after_its_drain`), and a used quota ends the wait. And a socket that was still sending after its client had cancelled the stream was not waited for, and now is. That has no test: a simulated socket shuts down at once, so it never lingers.
  Waiting for every upload was rejected, since an endless one would hold each stop. Leaving the rest to the kernel was tried on plain sockets: a closed one delivered 860 kB after a pause of 200 s and was reset after one of 400 s, but it takes little more than the exit already gives it.
- **What is left.** A site that reads nothing for 5 minutes still loses its upload. So does one that outlasts a relay's wait, one whose end is still at the client when the drain is over, and one that outlasts the drain when a quota or a schedule rests the relay. Expected to fail: `a_stop_delivers_an_upload_whose_site_pauses_for_ten_minutes`, `a_stopping_relay_delivers_an_upload_whose_site_pauses_for_ten_minutes`.
  Without the first limit a hung site holds a stop for ever, and without the second any user holds a volunteer's. In both the site sees a reset. A site that reads at all is [waited for](bug-stops-2-slow-upload-looks-stuck.md).
- **Since then, a client's stop has no limit for an application that has closed.** The multiplexer already acknowledged each stream's end, and the stop now waits for that alone. It no longer looks at the session's backlog.
  A close can be queued behind a blocked upload, so a stop first reads up to 16 MiB ahead to find it. Without that it would have had to wait for ever on every blocked upload, also those whose applications can still be told.
  An exit keeps a site that answers probes for an hour, where it was 5 minutes. No limit at all was rejected: an upload whose application has gone would hold its stream and its session for ever.
  A second signal, a lost exit or 5 minutes without credit ends the wait, and the program then fails with the number of uploads that were cut.
  Tests: `a_stop_delivers_an_upload_whose_site_pauses_for_ten_minutes`, `a_stop_delivers_a_paused_upload_whose_close_is_queued_behind_it`, `a_stop_counts_the_uploads_that_a_second_signal_or_a_lost_exit_has_cut`.
  Costs: a hung site can hold a stop for an hour, and one of an exit's streams as long. A stop can take 16 MiB of memory for each blocked upload.
  An outside test paused an exit while a connection was opening. The application wrote 3 MB and closed, and the stop succeeded: only open connections were counted. A stop now reads ahead during a dial too (`a_stop_counts_a_closed_upload_whose_connection_never_opens`).
  The count errs upwards: it includes a short request that has had its answer, if the exit falls silent before it acknowledges that.
  Still limits: a relay's own stop; an upload that its site resets or its exit gives up, which is not counted; and an application that writes its last byte after sending 16 MiB during the stop, just before its reset.
  An outside test showed two faults in the count. A stop succeeded though the site had reset the upload (stops 4): once its handle is gone, a stream that was reset cannot be told from one that was delivered. And it counted an answered GET when the exit fell silent before acknowledging it (stops 5).
- **One rule for the count** fixed both: an upload whose application has closed is cut if the exit has not confirmed its end, and some of it may not have left the exit. How the wait ended no longer matters.
  For stops 4, the multiplexer remembers how a watched stream ended. Keeping the stream itself was rejected, since closing streams count towards a session's limit.
  For stops 5, the cause was that an exit reported what it had passed on only when it was pinged. It now puts `Taken` in front of an answer, which costs about 5 bytes for each request. A census's chunks passed for answers to its tallies, which took a slow link's figure from 4.97 to 4.67 Mbps in simulation, so they bring no `Taken`. Taking any answer as proof was rejected: a site may speak first.
  A last record that may be TLS's `close_notify` is no upload. Other last words, such as HTTP/2's `GOAWAY`, are still counted if they did not arrive, and so is an answered request at an exit of version 3.
  An outside test then showed that a second signal within 0.2 s of the first cut an upload and counted nothing (stops 6), since the count began only after the proxies' last 0.2 s. A stop that is cut short now still looks, for up to 0.4 s, and an application's close is counted as it is seen.
  It also lost the count when an exit died just before the stop (stops 7): the task that counted was waiting for a pong when the application closed. It no longer waits for one.
  And a busy client dropped plain HTTP requests that had been written and closed (stops 8): those in the listener's backlog, and those that it had accepted and not read. A stop now empties the backlog, and a connection to the HTTP proxy holds a stop from when it is accepted. One that connects over 0.2 s after the signal, in the instant before the listener closes, is still lost.
  Tests: `a_stop_counts_a_blocked_upload_that_it_lets_finish_just_after_its_exit_has_died`, `a_stop_delivers_the_plain_requests_that_it_has_accepted_or_that_wait_in_its_backlog`, `a_second_signal_counts_the_upload_that_it_cuts_however_soon_it_comes`, `a_stop_counts_an_upload_that_its_site_resets_during_the_wait`, `a_stop_counts_only_the_unanswered_requests_at_an_exit_that_has_just_fallen_silent`.
- **The user is [now told](bug-j115-cut-upload-is-not-reported.md), but the application cannot be.** Once the application has read the site's end and sent its own, the kernel has acknowledged everything and TCP has no error left to give. Holding the site's end back would hang every application that waits for it before it sends.
