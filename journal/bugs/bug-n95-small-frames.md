# N95: An upload in very small pieces ends its whole session

**Fixed.**

- **Found by** the fixer of [N85](bug-n85-early-answer-cuts-an-upload.md), whose first try sent single bytes.
- **How it showed.** After 30,000 writes of 1 byte to a site that was not reading, the relay closed the session with `ENHANCE_YOUR_CALM`. All its connections ended in errors.
- **Cause.** h2 closes a connection on which about 8,000 frames of under 256 bytes wait unread, whatever its windows allow.
- **Fix.** A relay's stream takes its frames from h2 at once, and joins the small ones. They still count against its window. h2 yields to the streams after each 24 KiB that it reads (`carry/small_frames.rs`).
- **Tests.** `many_small_writes_wait_for_a_site_that_is_not_reading`, which is the first case.
- **Cost.** A relay's task yields more often during a fast upload. That was not timed.
- **Tries at breaking it.** A tester broke it with single bytes during a slow dial ([N123](bug-n123-tiny-writes-during-a-dial.md)), and in unread downloads ([N124](bug-n124-unread-downloads-in-tiny-pieces.md)). By reading, on a network with a much lower `open_fee` h2 allows fewer.
