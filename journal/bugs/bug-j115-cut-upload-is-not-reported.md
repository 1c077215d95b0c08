# J115: A kill or a lost exit cuts an upload, and nobody is told

- **Found by** a tester of [N68](bug-n68-session-closed-under-an-upload.md), as part of [N202](bug-n202-a-stop-cuts-an-answered-upload.md).
- **How it showed.** An application wrote and closed, and the client was killed or lost its exit. Only the site saw a reset.
- **Cause.** Cut uploads were counted only during a stop, and only in memory.
- **Fix.** They are counted always, logged, and shown on the page and in the status. Those in doubt are saved within 0.1 s, as a number and a time, so the next start reports them. [The design](../how-a-connection-ends.md#reporting-a-cut-upload) says what counts. The application itself still cannot be told once it has closed, as over plain TCP, and a kill within 0.1 s of a short message is not reported.
- **Tests.** `the_next_start_reports_an_upload_that_a_kill_has_cut_and_no_other`, `a_running_client_reports_uploads_whose_exit_is_lost_and_its_stop_succeeds`, `a_closed_message_whose_connection_never_opens_is_reported_and_a_hello_is_not`, `a_goodbye_that_a_closed_site_refuses_is_no_cut_upload`. Still expected to fail: `an_application_that_has_had_a_whole_answer_learns_that_a_kill_has_cut_its_upload`.
- **Cost.** A new file, `data/uploads`, which older programs ignore. It is synced at most 10 times a second, off the traffic's thread, and only when its number changes.
