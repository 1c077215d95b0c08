# N85: The HTTP proxy cuts an upload that its site has answered early

**Fixed.**

- **Found by** a tester of the clients.
- **How it showed.** A site answered a 3 MB `POST` with 200 at once, and went on reading. The application sent it all with no error, and the site was reset at 1.2 to 1.9 MB, in 5 runs of 5.
- **Cause.** hyper's client hangs up once it has the answer, and has written what it can. That reset the stream, and the exit dropped what it held.
- **Fix.** hyper only encodes the request's head and reads the answer. The proxy writes the content, and keeps the stream until the site has closed it (`proxy/exchange.rs`).
- **Tests.** `a_plain_upload_arrives_whole_at_a_site_that_has_answered_already`, and the control `a_chunked_upload_keeps_its_codings_and_trailers_and_one_that_is_cut_resets_its_site`. The first case, run again, was whole 4 times of 4.
- **Cost.** The application's connection is closed after a chunked request, since hyper would otherwise withhold trailers that follow the answer.
- **Tries at breaking it.** A tester broke it with a stray CRLF after the answer: [N122](bug-n122-stray-byte-cuts-an-upload.md). If the site fails after its answer and after the application has written everything, the application cannot be told. The same holds for TCP.
