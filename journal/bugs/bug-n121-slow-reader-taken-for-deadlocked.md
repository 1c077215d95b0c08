# N121: An application that reads slowly is reset as if it were deadlocked

**Fixed.**

- **Found by** a tester of the fix for [N88](bug-n88-blocked-writer.md), which caused most of it.
- **How it showed.** An application read 0.5 to 8 kB/s while it uploaded to an echo site, or after it had pipelined a request or a stray CRLF. It was reset after 81 to 92 s, in 10 runs of 10. After a first fix, 3 of 8 echoes at 16 kB/s were still reset, and any reader too slow to open its TCP window.
- **Cause.** Reading was judged by writes to its socket, and Linux allows the next only once a third of a 4 MB buffer is free. No measure of reading tells the slowest reader from N88's writer: only whether the site has gone does.
  And an echo site stops reading for as long, so the exit's kernel gave up on its shut window after 75 s, though it answered every probe.
- **Fix.** The exit says `Gone` on the control stream, and the proxy resets nothing before that or the session's end (`proxy/deadlock.rs`). The exit puts its timeout off while a site answers probes and its download moves or waits (`carry/site.rs`).
- **Tests.** `an_application_that_reads_slowly_is_not_taken_for_deadlocked`. `an_application_that_reads_too_slowly_to_open_its_window_is_not_reset` reads 1 B/s for 5 minutes; it and `a_site_that_reads_nothing_is_given_up_only_once_its_answer_has_been_read` fail without the exit's patience. N88's test fails without `Gone`. In the first case, run again, all 9 connections, at 8 to 32 kB/s, lasted its 110 s.
- **Cost.** A new message. An application and a living site that both only write now wait for each other for ever, as over TCP. An exit looks at each site's socket every 5 s, and only on Linux does that tell it anything.
- **Why that breaks no promise.** The 90 s of [promise 39](promise-list.md) are the simulation's `Hang`, whose applications and sites owe each other bytes and read them. Two living ends that both refuse to read are silent by their own choice, as two idle ones are, and either can end it.
  To reset them is this bug. The promise already excepts exits off Linux, where none of this was run.
- **Tries at breaking it.** A tester's echoes, read at 0 to 16,000 bytes a second for 200 s, were whole. Writers whose sites had gone were reset within 88 s.
