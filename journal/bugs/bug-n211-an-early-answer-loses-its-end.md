# N211: The HTTP proxy drops the end of an early answer, and closes in good order

**Fixed.**

- **Found by** a tester of the clients.
- **How it showed.** A site answered before a request's content had come, and the application read the answer 45 s later. Answers of 4.08 to 4.44 MB ended cleanly with 90 to 419 kB missing.
- **Cause.** hyper begins its 30 s wait for the next request when the content ends, even if the answer's end is still in its buffer. [N12's fix](bug-n12-slow-reader-loses-a-whole-answer.md) took that timeout to mean that all was written, and dropped the buffer.
- **Fix.** The wait begins again for as long as hyper has not flushed.
- **Tests.** `an_early_answer_that_overflows_its_socket_outlasts_the_wait_for_the_next_request`. In the first case, run again, all 20 answers came whole.
- **Cost.** An application that never reads such an answer keeps its socket, as with a longer answer.
- **Tries at breaking it.** A tester found [N226](bug-n226-bytes-behind-an-early-answer.md), which arises in the same state.
