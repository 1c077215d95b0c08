# N121: An application that reads slowly is reset as if it were deadlocked

**Partly fixed.** An application whose upload is blocked for 80 s is still reset if it reads so slowly that its TCP window stays shut all that time (about 1 kB/s on Linux's loopback; other systems were not tried), and now and then at 16 kB/s, for an older reason.

- **Found by** a tester of the fix for [N88](bug-n88-blocked-writer.md), which caused it.
- **How it showed.** An application read 0.5 to 8 kB/s while it uploaded to an echo site, or after it had pipelined a request or a stray CRLF. It was reset after 81 to 92 s, in 10 runs of 10.
- **Cause.** Reading was judged by writes to its socket, and Linux allows the next only once a third of a 4 MB buffer is free. And any byte after a plain request counted as a blocked upload.
- **Fix.** The timer starts again whenever the application's end has acknowledged more, which only Linux tells. After a plain request it runs only once 16 KiB wait (`proxy/deadlock.rs`, `proxy/http_socket.rs`).
- **Tests.** `an_application_that_reads_slowly_is_not_taken_for_deadlocked`. For what is left, `an_application_that_reads_too_slowly_to_open_its_window_is_not_reset` is expected to fail: such a reader looks the same as the writer of N88, which has to be reset.
- **Cost.** A real deadlock ends 2 s later.
- **Tries at breaking it.** None yet by another. The first case, run again twice, lasted 110 s in all 5 connections at 8 kB/s, but 3 of 8 echoes at 16 kB/s were reset after about 1.5 MB. So was 1 of 6 in a build from before N88. By reading, the proxy takes nothing until a third of its buffer is free, and meanwhile the exit gives up on the blocked site. That has no fix or test yet.
