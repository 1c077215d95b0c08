# clients4 1: A program that sends and closes loses its data, if it has left anything unread

- **Found by** an outside test.
- **How it showed.** With no fault, 3 to 9 of 10 short TLS messages never arrived, and 55 to 90% of an acknowledged upload of 1 MB.
- **Cause.** The program's kernel follows its data with a reset. The client dropped the stream at that reset, the multiplexer abandoned what it had not sent, and the exit what it had not passed on.
- **Fix.** By the [one rule](../how-a-connection-ends.md), the upload ends with an error after its last byte, and the exit resets the site once that has acknowledged everything. The same mistake was in four more places: a write to the closed program ended its upload too, a reset during the dial dropped the early data, a `Stop` of the download made the exit drop a finished upload, and the exit closed a socket with unread bytes before its upload was acknowledged.
- **Tests.** `connections_through_an_exit_end_as_direct_ones_do`, `connections_through_a_tun_end_as_direct_ones_do`, `a_message_arrives_though_its_application_resets_before_the_exit_has_connected`, `a_site_that_answers_before_it_reads_gets_a_closed_upload_and_its_answer_is_not_paid_for`.
- **Cost.** A cancelled upload is paid for up to its last acknowledged byte. Both the client and the exit need the fix. Behind an exit of 30d6a837 the loss remains, and is now reported.
