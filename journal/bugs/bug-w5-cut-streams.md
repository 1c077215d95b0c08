# W5: A cut download or upload ends as if whole

**Fixed.**

- **How it showed.** curl exited with 0 on part of a file when the client was stopped or killed, or when the HTTP proxy lost its exit. A site saw an aborted upload end cleanly. A site's reset became a clean end if an upload was waiting. Also reported as R5, S3, P3 and P4.
- **Cause.** Sockets were closed in good order unless some code had run to say otherwise, and a stop or a kill runs none. And Linux reports a reset once: the exit's write took it and dropped it, so its read saw an end of file.
- **Fix.** An application's socket and a site's have zero linger from the start, and only a shutdown clears it (`TcpStream::reset_unless_shut_down`). So an end of file is always one that was passed on, and no unsent byte is lost after it.
  The exit remembers a write's error, and resets the stream once the site's last byte has left. A refused upload no longer cuts off an answer that the client has yet to hand over.
- **Tests.** `a_stream_is_reset_unless_it_was_shut_down_and_then_loses_nothing`, the three in `hostile/streams.rs`, the three `…_does_not_look_complete…`, and `a_whole_answer_reaches_a_slow_application_though_its_upload_was_refused`. Run again, every cut in the outside check ends in a reset, through SIGTERM and SIGKILL too.
- **Cost.** Two more system calls for a socket. Sites see a reset where a user hangs up without a shutdown. A library caller must shut a `Connection` down, and not just drop it, to end an upload.
- **Tries at breaking it.** The outside check's cut downloads were run again, and each ends in a reset. Reading for the opposite fault, a whole stream that is reset, found [N12](bug-n12-slow-reader-loses-a-whole-answer.md), which is fixed.
