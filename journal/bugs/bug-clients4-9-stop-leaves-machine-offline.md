# clients4 9: Ctrl-C leaves a TUN's machine offline

- **Found by** a review of the code, and an outside test.
- **How it showed.** After any cut upload, even at an earlier turn of the switch, a requested stop said that the client had failed, and kept the machine offline.
- **Cause.** The count of cut uploads was returned as the run's error, which the TUN takes for a crash. It was never reset.
- **Fix.** A stop returns a report. The program removes its rules first, and then fails with what the report says. A wallet that could not be saved had the same effect, and takes the same way. The report counts only what this stop has cut.
- **Tests.** `a_running_client_reports_uploads_whose_exit_is_lost_and_its_stop_succeeds`, `a_stop_that_cuts_an_upload_fails_and_leaves_the_machine_online`.
