# N202: A stop cuts an upload whose application has had a whole answer

**Partly fixed.** If a site answers in full before it has read an upload, the site can be reset while the application has seen only that answer: when the client is killed or loses its exit, or is stopped with over 30 s of the upload left, with all of it handed to the session before the answer, or, in a tunnel, with a site that has not ended its side and an application that has closed.

- **Found by** a tester of [N68's fix](bug-n68-session-closed-under-an-upload.md).
- **How it showed.** A site ended its side, or answered a plain request, and then read 700 kB at 64 kB/s. The application wrote it all and saw a clean end. The client got SIGTERM, and the site was reset at 130 to 160 kB.
- **Cause.** A stop resets every connection, but an application that has read the end and written its last byte no longer hears a reset.
- **Fix.** Before it stops, a client waits up to 30 s for uploads that went on after such an answer (`proxy/late_upload.rs`), and warns if they have not finished. A second signal ends the wait.
  The rest cannot be told to the application. Only holding the site's end back until the upload has arrived would do that, and an application that waits for that end before it sends would then hang. Over TCP, a sender whose machine dies is no better off.
  An upload that was all in the session before the answer came is not waited for. An exit acknowledges a session's uploads together, so that wait would hold up every stop that comes during any other upload.
- **Tests.** `a_stop_waits_for_an_upload_whose_application_has_had_a_whole_answer`, `a_stop_waits_for_an_answered_upload_whose_site_has_paused`. Expected to fail: `an_application_that_has_had_a_whole_answer_learns_that_a_kill_has_cut_its_upload`.
  Run again, the 700 kB arrived whole by SOCKS and as a plain request, and so did 3 MB at 300 kB/s over two hops. Those stops took 4 to 11 s.
- **Cost.** Such a stop takes up to 30 s longer, and the proxies work meanwhile. So can one within 80 s after a site has refused such an upload, and it then warns needlessly. A service manager that kills sooner cuts the upload as before.
- **Tries at breaking it.** By its author: 2 MB at 20 kB/s was cut after 30 s, with the warning, and a second signal stopped the client at once. With a site that had not answered, the stop took 0.1 s and both ends were reset. No site saw a clean end of a cut upload.
  A tester found that the first fix gave up, with no warning, on an upload that had not moved for 10 s, as at a site that read 30 kB/s or had paused. It now gives up after 80 s. Run again, those uploads arrived whole.
  The tester also found that a stop does not wait in a tunnel whose site has answered and not ended its side, since the proxy cannot see that the answer is whole. An application that has closed hears no reset. Waiting for those too was not tried.
