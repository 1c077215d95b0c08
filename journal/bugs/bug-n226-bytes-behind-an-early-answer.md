# N226: The HTTP proxy writes an error into an early answer

**Fixed.**

- **Found by** a tester of [N211's fix](bug-n211-an-early-answer-loses-its-end.md). It is older than that fix.
- **How it showed.** Answers of 4.0 to 4.4 MB were read 2 s late. With 4 stray bytes behind the content, the application read a 200 of the right length with `HTTP/1.1 400 Bad Request` inside it. With a second request there, it read the first answer whole, and no other in 100 s.
- **Cause.** If a site answers before a request's content has come, hyper reads the next head while the answer's end is still queued. It keeps heads in a buffer of their own, which is written before that queue, so a refusal overtook the end. A proper answer waited for the queue, and nothing woke it.
- **Fix.** hyper is told to keep heads and content in one buffer.
- **Tests.** `stray_bytes_behind_a_request_are_refused_after_the_end_of_its_early_answer` and `a_request_that_is_pipelined_behind_an_early_answer_is_answered`. In the first case, run again, all 56 connections got their answers whole.
- **Cost.** A plain HTTP answer is copied once more, which was not measured. Tunnels are not.
- **Tries at breaking it.** A tester's 56 first cases and 56 variations got their answers whole. An HTTP/2 preface or junk in two writes behind an early answer can still end in a reset, as before.
